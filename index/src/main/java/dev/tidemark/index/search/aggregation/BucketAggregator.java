package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Counts documents by parent bucket and key, and passes them to the sub-aggregations with their buckets' ordinals. */
final class BucketAggregator implements Aggregator {
    private final BucketAggregation aggregation;
    private final BucketAggregation.KeySource keySource;

    /** Null unless the keys stand for terms. */
    private final @Nullable TermKeys termKeys;

    private final AggregationContext context;
    private final List<Aggregator> children;
    private final BucketTable table = new BucketTable();
    private long[] docCounts = new long[0];
    private BucketAggregation.@Nullable KeyReader reader;

    // The arguments of the running call of collectBlock.
    private @Nullable CachedSegment segment;
    private int[] blockDocIds = new int[0];
    private int @Nullable [] blockParents;

    private final RowBlock keys = new RowBlock(this::countKeys);
    private final int[] ordinals = new int[RowBlock.CAPACITY];
    private final int[] scratch = new int[RowBlock.CAPACITY];

    BucketAggregator(
            BucketAggregation aggregation,
            BucketAggregation.KeySource keySource,
            @Nullable TermKeys termKeys,
            AggregationContext context) {
        this.aggregation = aggregation;
        this.keySource = keySource;
        this.termKeys = termKeys;
        this.context = context;
        children = aggregation.children.stream()
                .map(child -> child.createAggregator(context))
                .toList();
    }

    @Override
    public void collectBlock(CachedSegment blockSegment, int[] docIds, int @Nullable [] parents, int count)
            throws IOException {
        if (reader == null) {
            reader = keySource.openSegment(blockSegment);
        }
        segment = blockSegment;
        blockDocIds = docIds;
        blockParents = parents;
        reader.readKeys(docIds, count, keys);
        keys.flushValues();
    }

    private void countKeys() throws IOException {
        // One document can be in very many buckets.
        context.checkDeadline();
        int count = keys.count;
        assignOrdinals(blockParents == null ? null : selectRows(blockParents), keys.values, count, ordinals);
        boolean singleBucket = table.bucketCount == 1;
        if (singleBucket) {
            docCounts[0] += count;
        } else {
            for (int i = 0; i < count; i++) {
                docCounts[ordinals[i]]++;
            }
        }
        if (!children.isEmpty()) {
            int[] docIds = selectRows(blockDocIds);
            for (Aggregator child : children) {
                child.collectBlock(Objects.requireNonNull(segment), docIds, singleBucket ? null : ordinals, count);
            }
        }
    }

    private void assignOrdinals(int @Nullable [] parents, long[] bucketKeys, int count, int[] result) {
        int previousCount = table.bucketCount;
        table.assignOrdinals(parents, bucketKeys, count, result);
        if (table.bucketCount > previousCount) {
            // Each sub-aggregation's state takes about as much memory as a bucket.
            context.addBuckets((table.bucketCount - previousCount) * (1L + children.size()));
            if (table.bucketCount > docCounts.length) {
                docCounts = Arrays.copyOf(docCounts, table.keys.length);
            }
        }
    }

    /** Returns the element of {@code valuesByRow} for each key. The next call overwrites the result. */
    private int[] selectRows(int[] valuesByRow) {
        for (int i = 0; i < keys.count; i++) {
            scratch[i] = valuesByRow[keys.rows[i]];
        }
        return scratch;
    }

    @Override
    public void finishSegment() {
        reader = null;
        children.forEach(Aggregator::finishSegment);
    }

    @Override
    public PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive) {
        LongFunction<BytesRef> termLookup = termKeys == null ? null : termKeys.createTermLookup();
        Buckets buckets = new Buckets(table.keys, docCounts, termLookup);
        int[][] ordinalsByRow = groupByParent(parents);
        int[] bucketOffsets = new int[parents.length + 1];
        long[] omittedDocCounts = new long[parents.length];
        long[] maxOmittedCounts = new long[parents.length];
        IntArrayList selected = new IntArrayList();
        for (int row = 0; row < parents.length; row++) {
            BucketAggregation.Selection selection =
                    aggregation.selectBuckets(buckets, ordinalsByRow[row], complete, exhaustive);
            selected.add(selection.ordinals(), 0, selection.ordinals().length);
            bucketOffsets[row + 1] = selected.size();
            omittedDocCounts[row] = selection.omittedDocCount();
            maxOmittedCounts[row] = selection.maxOmittedCount();
        }
        int[] exported = selected.toArray();
        long[] exportedCounts = new long[exported.length];
        long[] exportedKeys = new long[exported.length];
        for (int i = 0; i < exported.length; i++) {
            exportedCounts[i] = docCounts[exported[i]];
            exportedKeys[i] = table.keys[exported[i]];
        }
        return new PartialAggregate(
                exportedCounts,
                new double[0],
                bucketOffsets,
                termLookup == null ? exportedKeys : new long[0],
                termLookup == null ? null : copyTerms(exportedKeys, termLookup),
                omittedDocCounts,
                maxOmittedCounts,
                children.stream()
                        .map(child -> child.exportPartial(exported, complete, exhaustive))
                        .toList());
    }

    /** Returns for each of {@code parents} the ordinals of its buckets. */
    private int[][] groupByParent(int[] parents) {
        int parentCount = Arrays.stream(parents).max().orElse(-1) + 1;
        int[] remainingCounts = new int[parentCount];
        for (int ordinal = 0; ordinal < table.bucketCount; ordinal++) {
            if (table.parents[ordinal] < parentCount) {
                remainingCounts[table.parents[ordinal]]++;
            }
        }
        int[][] byParent = new int[parentCount][];
        int[][] byRow = new int[parents.length][];
        for (int row = 0; row < parents.length; row++) {
            byRow[row] = new int[remainingCounts[parents[row]]];
            byParent[parents[row]] = byRow[row];
        }
        for (int ordinal = table.bucketCount - 1; ordinal >= 0; ordinal--) {
            int parent = table.parents[ordinal];
            if (parent < parentCount && byParent[parent] != null) {
                byParent[parent][--remainingCounts[parent]] = ordinal;
            }
        }
        return byRow;
    }

    private TermList copyTerms(long[] bucketKeys, LongFunction<BytesRef> termLookup) {
        long byteCount = 0;
        for (long key : bucketKeys) {
            byteCount += termLookup.apply(key).length;
        }
        context.addBytes(byteCount);
        byte[] bytes = new byte[Math.toIntExact(byteCount)];
        int[] offsets = new int[bucketKeys.length + 1];
        for (int i = 0; i < bucketKeys.length; i++) {
            BytesRef term = termLookup.apply(bucketKeys[i]);
            System.arraycopy(term.bytes, term.offset, bytes, offsets[i], term.length);
            offsets[i + 1] = offsets[i] + term.length;
        }
        return new TermList(bytes, offsets);
    }
}
