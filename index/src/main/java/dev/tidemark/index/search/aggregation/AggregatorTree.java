package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.AccessMethod;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.query.aggregation.Aggregation;
import dev.tidemark.query.aggregation.BucketAggregation;
import dev.tidemark.query.aggregation.BucketBudget;
import dev.tidemark.query.aggregation.CountAggregation;
import dev.tidemark.query.aggregation.ExtendedStatsAggregation;
import dev.tidemark.query.aggregation.MetricAggregation;
import dev.tidemark.query.aggregation.PartialAggregate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregators of a list of top-level aggregations, and the number of documents given to them. Not thread-safe. */
final class AggregatorTree {
    private static final int[] ROOT = {0};

    final KeySources keySources;
    final AggregationContext context;
    private final List<Aggregation> aggregations;
    private final BucketBudget budget;
    private final List<Aggregator> aggregators = new ArrayList<>();
    private long docCount;

    AggregatorTree(List<Aggregation> aggregations, KeySources keySources, BucketBudget budget) {
        this.aggregations = aggregations;
        this.keySources = keySources;
        context = keySources.context;
        this.budget = budget;
        aggregations.forEach(aggregation -> aggregators.add(createAggregator(aggregation)));
    }

    Aggregator createAggregator(Aggregation aggregation) {
        return switch (aggregation) {
            case MetricAggregation metric -> new MetricAggregator(keySources.registerInput(metric.getInput()), false);
            case ExtendedStatsAggregation stats ->
                new MomentAggregator(List.of(
                        new MetricAggregator(stats.getInput(), false), new MetricAggregator(stats.getInput(), true)));
            case CountAggregation count -> new CountAggregator(count, this);
            case BucketAggregation buckets -> new BucketAggregator(buckets, this);
        };
    }

    /** Returns an empty tree with the same keys, whose buckets count against a limit of their own. */
    AggregatorTree createEmptyCopy() {
        return new AggregatorTree(aggregations, keySources, budget.createEmptyCopy());
    }

    long getDocCount() {
        return docCount;
    }

    void addBuckets(long bucketCount) {
        budget.addBuckets(bucketCount);
        context.reserveBuckets(bucketCount);
    }

    void collectBlock(CachedSegment segment, int[] docIds, int count) throws IOException {
        context.checkDeadline();
        for (Aggregator aggregator : aggregators) {
            aggregator.collectBlock(segment, docIds, null, count);
        }
        docCount += count;
    }

    /** See {@link Aggregator#openWordCounter}. */
    @Nullable
    WordCounter openWordCounter(CachedSegment segment, ColumnVersion column, long matchCount) throws IOException {
        WordCounter counter = Aggregator.openWordCounters(aggregators, segment, column, matchCount);
        if (counter == null) {
            return null;
        }
        Workspace.getCurrent().usedMethods.add(AccessMethod.WORD_COUNTERS);
        return (words, count) -> {
            counter.countWords(words, count);
            docCount += count;
        };
    }

    void finishSegment() throws IOException {
        for (Aggregator aggregator : aggregators) {
            aggregator.finishSegment();
        }
    }

    List<SegmentResult> saveResults() {
        return aggregators.stream().map(Aggregator::saveResult).toList();
    }

    void addResults(List<SegmentResult> results, long matchCount) {
        for (int i = 0; i < aggregators.size(); i++) {
            aggregators.get(i).addResult(results.get(i), ROOT);
        }
        docCount += matchCount;
    }

    /** See {@link Aggregator#subtractFrom}. */
    @Nullable
    List<SegmentResult> subtractFrom(List<SegmentResult> results) {
        return SegmentResult.createResults(
                aggregators.size(), i -> aggregators.get(i).subtractFrom(results.get(i), ROOT));
    }

    PartialAggregate exportPartial(int index, boolean complete, boolean exhaustive) {
        return aggregators.get(index).exportPartial(ROOT, complete, exhaustive);
    }
}
