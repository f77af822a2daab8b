package dev.tidemark.index.search.aggregation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        /** The runs are merged once they have this many terms, which bounds their memory. */
        private static final int MAX_UNMERGED_TERM_COUNT = 1 << 21;

        final Map<Object, Bucket> buckets = new HashMap<>();

        /** Counts of a top-level {@code terms} aggregation that are not yet in {@code buckets}. */
        @Nullable
        TermCounts termCounts;

        /** Further counts of such an aggregation, from segments in which it has met many terms. */
        private final List<TermRun> termRuns = new ArrayList<>();

        private @Nullable BucketBudget runBudget;

        boolean hasTermRuns() {
            return runBudget != null;
        }

        void addTermRun(TermRun run, BucketBudget budget) {
            runBudget = budget;
            termRuns.add(run);
            if (termRuns.stream().skip(1).mapToLong(TermRun::termCount).sum() > MAX_UNMERGED_TERM_COUNT) {
                TermRun merged = TermRun.mergeRuns(termRuns);
                budget.checkCapacity((long) merged.termCount() - buckets.size());
                termRuns.clear();
                termRuns.add(merged);
            }
        }

        /** Returns all counts, and leaves {@code buckets} empty. There must be a run. */
        TermRun takeMergedRun() {
            if (termCounts != null) {
                termCounts.moveToBuckets(buckets, Long.MAX_VALUE);
            }
            Map<String, Long> docCounts = new HashMap<>();
            buckets.forEach((term, bucket) -> docCounts.put((String) term, bucket.docCount));
            buckets.clear();
            termRuns.add(TermRun.fromCounts(docCounts));
            TermRun merged = TermRun.mergeRuns(termRuns);
            Objects.requireNonNull(runBudget).addBuckets((long) merged.termCount() - docCounts.size());
            return merged;
        }
    }

    /** One bucket, with the state of each sub-aggregation. */
    final class Bucket {
        final Accumulator[] children;
        long docCount;

        Bucket(Accumulator[] children) {
            this.children = children;
        }

        static Bucket ofCount(long docCount) {
            Bucket bucket = new Bucket(new Accumulator[0]);
            bucket.docCount = docCount;
            return bucket;
        }
    }
}
