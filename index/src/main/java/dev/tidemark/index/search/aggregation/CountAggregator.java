package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The number of a field's values, or a sample of their hashes, in each parent bucket. */
final class CountAggregator implements Aggregator {
    /** This many hashes take about the memory of a bucket. */
    private static final int HASHES_PER_BUCKET = 8;

    /** Lucene compresses this many terms together, so they are hashed together. */
    private static final int TERMS_PER_BLOCK = 64;

    /** Cached blocks of hashes take up to 2 MiB, and count against the limit on buckets. */
    private static final int MAX_CACHED_BLOCK_COUNT = 4096;

    private static final Long MISSING_ORDINAL = -1L;

    private final CountAggregation aggregation;
    private final AggregatorTree tree;
    private final RowBlock values = new RowBlock(this::addValues);
    private final IntObjectHashMap<HashSample> samples = new IntObjectHashMap<>();
    private long[] counts = new long[0];
    private long hashCount;
    private int @Nullable [] blockParents;

    // The state of the current segment.
    private @Nullable ValueReader reader;
    private SortedSetDocValues terms = DocValues.emptySortedSet();
    private final LongObjectHashMap<long[]> hashesByBlock = new LongObjectHashMap<>();
    private int countedBlockCount;

    CountAggregator(CountAggregation aggregation, AggregatorTree tree) {
        this.aggregation = aggregation;
        this.tree = tree;
    }

    @Override
    public void collectBlock(CachedSegment segment, int[] docIds, int @Nullable [] parents, int count)
            throws IOException {
        if (reader == null) {
            reader = openSegment(segment);
        }
        blockParents = parents;
        reader.readAllValues(docIds, count, values);
        values.flushValues();
    }

    private ValueReader openSegment(CachedSegment segment) throws IOException {
        if (aggregation.keyword && aggregation.sampleSize > 0) {
            terms = DocValues.getSortedSet(segment.getReader(), aggregation.fieldName);
            hashesByBlock.clear();
        }
        return new ValueReader(
                segment,
                aggregation.fieldName,
                aggregation.keyword,
                aggregation.keyword && aggregation.missingValue != null ? MISSING_ORDINAL : aggregation.missingValue);
    }

    private void addValues() throws IOException {
        for (int i = 0; i < values.count; i++) {
            int parent = blockParents == null ? 0 : blockParents[values.rows[i]];
            if (aggregation.sampleSize == 0) {
                counts = ArrayUtil.grow(counts, parent + 1);
                counts[parent]++;
            } else if (getSample(parent)
                            .addHash(BitMixer.mix64(
                                    aggregation.keyword ? hashOrdinal(values.values[i]) : values.values[i]))
                    && ++hashCount % HASHES_PER_BUCKET == 0) {
                tree.addBuckets(1);
            }
        }
    }

    private HashSample getSample(int parent) {
        HashSample sample = samples.get(parent);
        if (sample == null) {
            sample = new HashSample(aggregation.sampleSize);
            samples.put(parent, sample);
        }
        return sample;
    }

    private long hashOrdinal(long ordinal) throws IOException {
        if (ordinal < 0) {
            return Objects.requireNonNull(aggregation.missingValue);
        }
        long block = ordinal / TERMS_PER_BLOCK;
        long[] hashes = hashesByBlock.get(block);
        if (hashes == null) {
            if (hashesByBlock.size() == MAX_CACHED_BLOCK_COUNT) {
                return CountAggregation.hashTerm(terms.lookupOrd(ordinal));
            }
            long firstOrdinal = block * TERMS_PER_BLOCK;
            hashes = new long[(int) Math.min(TERMS_PER_BLOCK, terms.getValueCount() - firstOrdinal)];
            for (int i = 0; i < hashes.length; i++) {
                hashes[i] = CountAggregation.hashTerm(terms.lookupOrd(firstOrdinal + i));
            }
            hashesByBlock.put(block, hashes);
            if (hashesByBlock.size() > countedBlockCount) {
                countedBlockCount++;
                tree.addBuckets(TERMS_PER_BLOCK / HASHES_PER_BUCKET);
            }
        }
        return hashes[(int) (ordinal % TERMS_PER_BLOCK)];
    }

    @Override
    public void finishSegment() {
        reader = null;
    }

    /** The hashes of each row are exported as the keys of its buckets. */
    @Override
    public PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive) {
        long[] rowCounts = new long[parents.length];
        int[] offsets = new int[parents.length + 1];
        LongArrayList hashes = new LongArrayList();
        for (int row = 0; row < parents.length; row++) {
            rowCounts[row] = parents[row] < counts.length ? counts[parents[row]] : 0;
            long[] rowHashes = getSample(parents[row]).listHashes();
            hashes.add(rowHashes, 0, rowHashes.length);
            offsets[row + 1] = hashes.size();
        }
        return new PartialAggregate(
                rowCounts, new double[0], offsets, hashes.toArray(), null, new long[0], new long[0], List.of());
    }
}
