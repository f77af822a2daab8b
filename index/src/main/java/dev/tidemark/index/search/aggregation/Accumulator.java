package dev.tidemark.index.search.aggregation;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The mutable state of one aggregation within one parent bucket. Not thread-safe. */
sealed interface Accumulator {
    static Accumulator[] createAccumulators(List<Aggregation> aggregations) {
        Accumulator[] accumulators = new Accumulator[aggregations.size()];
        Arrays.setAll(
                accumulators,
                i -> aggregations.get(i) instanceof MetricAggregation
                        ? new Metric(new DoubleSummaryStatistics())
                        : new Buckets());
        return accumulators;
    }

    /** The state of a metric aggregation. */
    record Metric(DoubleSummaryStatistics statistics) implements Accumulator {}

    /** The state of a bucket aggregation, by key: a {@code String} or a {@code Long}. */
    final class Buckets implements Accumulator {
        final Map<Object, Bucket> buckets = new HashMap<>();

        /** Counts of a top-level {@code terms} aggregation that are not yet in {@code buckets}. */
        @Nullable
        TermCounts termCounts;
    }

    /** One bucket, with the state of each sub-aggregation. */
    final class Bucket {
        final Accumulator[] children;
        long docCount;

        Bucket(Accumulator[] children) {
            this.children = children;
        }
    }
}
