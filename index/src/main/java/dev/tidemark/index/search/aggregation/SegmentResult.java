package dev.tidemark.index.search.aggregation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state of an aggregator that has collected one segment. Immutable.
 *
 * @param parents each bucket's parent; null if all are 0, and for a metric
 * @param keys each bucket's key; empty for a metric
 * @param counts the documents in each bucket, or a metric's values in each parent bucket
 * @param statistics a metric's {@link Statistics} in each parent bucket
 */
record SegmentResult(
        int @Nullable [] parents,
        CompactLongs keys,
        CompactLongs counts,
        double[] statistics,
        List<SegmentResult> children) {
    private static final int OVERHEAD_BYTES = 128;

    /** Returns {@code count} results from {@code factory}, or null if it returns null for one. */
    static @Nullable List<SegmentResult> createResults(int count, IntFunction<@Nullable SegmentResult> factory) {
        List<SegmentResult> results = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            SegmentResult result = factory.apply(i);
            if (result == null) {
                return null;
            }
            results.add(result);
        }
        return results;
    }

    static long sumHeapBytes(List<SegmentResult> results) {
        long byteCount = 0;
        for (SegmentResult result : results) {
            byteCount += OVERHEAD_BYTES
                    + (result.parents == null ? 0L : result.parents.length) * Integer.BYTES
                    + result.keys.getHeapBytes()
                    + result.counts.getHeapBytes()
                    + (long) result.statistics.length * Double.BYTES
                    + sumHeapBytes(result.children);
        }
        return byteCount;
    }

    int getParent(int bucket) {
        return parents == null ? 0 : parents[bucket];
    }
}
