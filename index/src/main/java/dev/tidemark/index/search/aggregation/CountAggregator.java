package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.query.aggregation.CountAggregation;
import dev.tidemark.query.aggregation.HashSample;
import dev.tidemark.query.aggregation.PartialAggregate;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The number of a field's values, or a sample of their hashes, in each parent bucket. */
final class CountAggregator implements Aggregator {
    /** This many hashes take about the memory of a bucket. */
    private static final int HASHES_PER_BUCKET = 8;

    private static final int RECENT_VALUE_BITS = 13;
    private static final int RECENT_VALUE_COUNT = 1 << RECENT_VALUE_BITS;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final Long MISSING_ORDINAL = -1L;

    /** The {@link TermHashes} of more terms miss the processor's cache, so the rows hold each document's hash. */
    private static final int MAX_TABULATED_TERM_COUNT = 1 << 13;

    private final CountAggregation aggregation;
    private final AggregatorTree tree;
    private final RowBlock values = new RowBlock(this::addValues);
    private final IntObjectHashMap<HashSample> samples = new IntObjectHashMap<>();
    private long[] counts = new long[0];
    private long hashCount;
    private long valueCount;
    private long[] recentValues = new long[0];
    private int @Nullable [] blockParents;

    // The state of the current segment.
    private @Nullable ValueReader reader;
    private @Nullable TermHashes termHashes;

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
        if (aggregation.isKeyword() && aggregation.getSampleSize() > 0) {
            String hashName = DerivedFields.getTermHashName(aggregation.getFieldName());
            Column hashes = DocValues.getSortedSet(segment.getReader(), aggregation.getFieldName())
                                    .getValueCount()
                            > MAX_TABULATED_TERM_COUNT
                    ? Workspace.getCurrent().findColumn(segment, hashName)
                    : null;
            if (hashes != null) {
                termHashes = null;
                return new ValueReader(hashes, aggregation.getMissingValue());
            }
            termHashes = new TermHashes(
                    segment.getState().getContent(),
                    aggregation.getFieldName(),
                    Objects.requireNonNullElse(aggregation.getMissingValue(), 0L));
        }
        return new ValueReader(
                segment,
                aggregation.getFieldName(),
                aggregation.isKeyword(),
                aggregation.isKeyword() && aggregation.getMissingValue() != null
                        ? MISSING_ORDINAL
                        : aggregation.getMissingValue());
    }

    private void addValues() throws IOException {
        if (aggregation.getSampleSize() == 0 && blockParents == null) {
            counts = ArrayUtil.grow(counts, 1);
            counts[0] += values.count;
            return;
        }
        if (termHashes != null) {
            termHashes.convertOrdinals(values.values, values.count);
        }
        valueCount += values.count;
        if (blockParents == null && valueCount > RECENT_VALUE_COUNT) {
            removeRecentValues();
        }
        for (int i = 0; i < values.count; i++) {
            int parent = blockParents == null ? 0 : blockParents[values.rows[i]];
            if (aggregation.getSampleSize() == 0) {
                counts = ArrayUtil.grow(counts, parent + 1);
                counts[parent]++;
            } else if (getSample(parent).addHash(BitMixer.mix64(values.values[i]))
                    && ++hashCount % HASHES_PER_BUCKET == 0) {
                tree.addBuckets(1);
            }
        }
    }

    /** Removes values that the sample of parent 0 has seen, without a branch on the result. Rows are not kept. */
    private void removeRecentValues() {
        if (recentValues.length == 0) {
            recentValues = new long[RECENT_VALUE_COUNT];
            // The value 0 belongs in element 0, and the value 1 does not.
            recentValues[0] = 1;
        }
        int retainedCount = 0;
        for (int i = 0; i < values.count; i++) {
            long value = values.values[i];
            int index = (int) ((value * HASH_MULTIPLIER) >>> (Long.SIZE - RECENT_VALUE_BITS));
            long difference = recentValues[index] ^ value;
            recentValues[index] = value;
            values.values[retainedCount] = value;
            retainedCount += (int) ((difference | -difference) >>> (Long.SIZE - 1));
        }
        values.count = retainedCount;
    }

    private HashSample getSample(int parent) {
        HashSample sample = samples.get(parent);
        if (sample == null) {
            sample = new HashSample(aggregation.getSampleSize());
            samples.put(parent, sample);
        }
        return sample;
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
