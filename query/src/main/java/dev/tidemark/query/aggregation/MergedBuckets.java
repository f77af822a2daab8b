package dev.tidemark.query.aggregation;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The buckets that the nodes exported within one parent bucket, merged by key. Not thread-safe. */
final class MergedBuckets {
    /** An upper bound for the arrays here and in the key table, apart from {@link #rows} and the terms. */
    private static final int HEAP_BYTES_PER_BUCKET = 80;

    final Buckets buckets;

    /** By ordinal, the sum of {@code maxOmittedCounts} over the nodes that exported the bucket. */
    final long[] coveredOmittedCounts;

    // Sums over the nodes.
    long omittedDocCount;
    long maxOmittedCount;

    private final List<PartialAggregate> partials;

    /** By ordinal and node, one more than the bucket's index in that node's result, or 0. */
    private int[] rows = new int[0];

    private final LongIntHashMap ordinalsByKey = new LongIntHashMap(0);
    private final AggregationReducer reducer;
    private final long heapBytes;
    private int bucketCount;

    /** Up to {@code extraCount} empty buckets can be added. */
    MergedBuckets(PartialRows parent, int extraCount, AggregationReducer reducer) {
        partials = parent.partials();
        int capacity = extraCount;
        long termByteCount = 0;
        for (int node = 0; node < partials.size(); node++) {
            int start = parent.getFirstBucket(node);
            int end = parent.getEndBucket(node);
            TermList terms = partials.get(node).terms();
            capacity = Math.addExact(capacity, end - start);
            termByteCount += terms == null ? 0 : terms.offsets()[end] - terms.offsets()[start];
        }
        this.reducer = reducer;
        heapBytes =
                (long) capacity * (HEAP_BYTES_PER_BUCKET + (long) partials.size() * Integer.BYTES) + 2 * termByteCount;
        reducer.reserveWorkingMemory(heapBytes);
        TermPool pool = partials.getFirst().terms() == null ? null : new TermPool();
        buckets = new Buckets(
                new long[capacity],
                new long[capacity],
                pool == null ? null : key -> pool.getTerms().getTerm((int) key));
        coveredOmittedCounts = new long[capacity];
        for (int node = 0; node < partials.size(); node++) {
            if (parent.rows()[node] != PartialRows.NO_ROW) {
                addNodeBuckets(node, parent.rows()[node], pool);
            }
        }
    }

    private void addNodeBuckets(int node, int row, @Nullable TermPool pool) {
        PartialAggregate partial = partials.get(node);
        omittedDocCount += partial.omittedDocCounts()[row];
        maxOmittedCount += partial.maxOmittedCounts()[row];
        for (int i = partial.bucketOffsets()[row]; i < partial.bucketOffsets()[row + 1]; i++) {
            int ordinal;
            if (pool == null) {
                ordinal = assignOrdinal(partial.keys()[i]);
            } else {
                ordinal = pool.assignNumber(
                        Objects.requireNonNull(partial.terms()).getTerm(i));
                maybeAddBucket(ordinal, ordinal);
            }
            buckets.docCounts()[ordinal] += partial.counts()[i];
            coveredOmittedCounts[ordinal] += partial.maxOmittedCounts()[row];
            rows[ordinal * partials.size() + node] = i + 1;
        }
    }

    /** Returns the ordinal of the bucket with the numeric {@code key}, which is empty if no node exported it. */
    int assignOrdinal(long key) {
        int ordinal = ordinalsByKey.putOrAdd(key, bucketCount, 0);
        maybeAddBucket(ordinal, key);
        return ordinal;
    }

    private void maybeAddBucket(int ordinal, long key) {
        if (ordinal == bucketCount) {
            buckets.keys()[bucketCount++] = key;
            rows = ArrayUtil.grow(rows, Math.multiplyExact(bucketCount, partials.size()));
        }
    }

    int getBucketCount() {
        return bucketCount;
    }

    /** Reserves the memory for {@code valueCount} doubles per bucket. */
    void reserveSortValues(int valueCount) {
        reducer.reserveWorkingMemory(heapBytes + (long) bucketCount * valueCount * Double.BYTES);
    }

    int[] listOrdinals() {
        int[] ordinals = new int[bucketCount];
        Arrays.setAll(ordinals, ordinal -> ordinal);
        return ordinals;
    }

    /** Returns the results of sub-aggregation {@code childIndex} in a bucket. */
    PartialRows selectChild(int ordinal, int childIndex) {
        int[] childRows = new int[partials.size()];
        Arrays.setAll(childRows, node -> rows[ordinal * childRows.length + node] - 1);
        return PartialRows.ofChild(partials, childIndex, childRows);
    }
}
