package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.aggregation.PartialAggregate;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the statistics of values, and of their squares. */
record MomentAggregator(List<MetricAggregator> moments) implements Aggregator {
    @Override
    public void collectBlock(CachedSegment segment, int[] docIds, int @Nullable [] parents, int count)
            throws IOException {
        for (Aggregator moment : moments) {
            moment.collectBlock(segment, docIds, parents, count);
        }
    }

    @Override
    public void finishSegment() {
        moments.forEach(MetricAggregator::finishSegment);
    }

    @Override
    public PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive) {
        return PartialAggregate.ofMetrics(moments.stream()
                .map(moment -> moment.exportPartial(parents, complete, exhaustive))
                .toList());
    }
}
