package dev.tidemark.index.search.aggregation;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's result of one aggregation: statistics for a metric, or else buckets.
 *
 * @param omittedDocCount the documents in the buckets that the node omitted
 * @param maxOmittedCount an upper bound on the count of an omitted bucket that could be in the merged result
 * @param termRun all of the node's terms, instead of {@code buckets}, if they are many
 */
public record PartialAggregate(
        @Nullable Statistics statistics,
        List<Bucket> buckets,
        long omittedDocCount,
        long maxOmittedCount,
        @Nullable TermRun termRun) {
    /** The statistics of a set of values. */
    public record Statistics(long count, double sum, double min, double max) {}

    /** One bucket. Its key is {@code term}, or {@code number} if that is null. */
    public record Bucket(@Nullable String term, long number, long docCount, List<PartialAggregate> children) {
        Object getKey() {
            return term == null ? Long.valueOf(number) : term;
        }
    }
}
