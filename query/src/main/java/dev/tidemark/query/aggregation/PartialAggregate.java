package dev.tidemark.query.aggregation;

import java.util.List;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * One node's result of one aggregation, in all exported buckets of its parent. The index of a parent bucket is its row.
 * A metric has one element of {@code counts} for each row. A bucket aggregation has one for each bucket, and its buckets
 * are the rows of its {@code children}.
 *
 * @param counts the number of values of a metric, or of documents in a bucket
 * @param statistics for each row of a metric, the {@link Statistics#LENGTH} numbers of its statistics
 * @param bucketOffsets the buckets of row {@code i} are those from element {@code i} to element {@code i + 1}
 * @param keys by bucket, unless there are {@code terms}
 * @param omittedDocCounts by row, the documents in the buckets that the node omitted
 * @param maxOmittedCounts by row, an upper bound on the count of an omitted bucket that could be in the merged result
 */
public record PartialAggregate(
        long[] counts,
        double[] statistics,
        int[] bucketOffsets,
        long[] keys,
        @Nullable TermList terms,
        long[] omittedDocCounts,
        long[] maxOmittedCounts,
        List<PartialAggregate> children) {
    public static PartialAggregate ofSingleBucket(long docCount, List<PartialAggregate> children) {
        return new PartialAggregate(
                new long[] {docCount},
                new double[0],
                new int[] {0, 1},
                new long[1],
                null,
                new long[1],
                new long[1],
                children);
    }

    public static long sumHeapBytes(List<PartialAggregate> partials) {
        long byteCount = 0;
        for (PartialAggregate partial : partials) {
            byteCount += RamUsageEstimator.sizeOf(partial.counts)
                    + RamUsageEstimator.sizeOf(partial.statistics)
                    + RamUsageEstimator.sizeOf(partial.bucketOffsets)
                    + RamUsageEstimator.sizeOf(partial.keys)
                    + (partial.terms == null
                            ? 0
                            : RamUsageEstimator.sizeOf(partial.terms.bytes())
                                    + RamUsageEstimator.sizeOf(partial.terms.offsets()))
                    + RamUsageEstimator.sizeOf(partial.omittedDocCounts)
                    + RamUsageEstimator.sizeOf(partial.maxOmittedCounts)
                    + sumHeapBytes(partial.children);
        }
        return byteCount;
    }

    public static PartialAggregate ofMetric(long[] counts, double[] statistics) {
        long[] none = new long[0];
        return new PartialAggregate(counts, statistics, new int[0], none, null, none, none, List.of());
    }

    /** Combines metrics that have the same rows. */
    public static PartialAggregate ofMetrics(List<PartialAggregate> metrics) {
        long[] none = new long[0];
        return new PartialAggregate(none, new double[0], new int[0], none, null, none, none, metrics);
    }
}
