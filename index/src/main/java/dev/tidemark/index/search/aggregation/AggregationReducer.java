package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.Json;
import dev.tidemark.index.search.SearchSettings;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Merges the nodes' partial aggregates of one search into response JSON. Not thread-safe. */
public final class AggregationReducer {
    final BucketBudget budget;
    private final boolean typedKeys;
    private boolean exact = true;

    public AggregationReducer(int maxBuckets, boolean typedKeys) {
        this.budget = new BucketBudget(SearchSettings.MAX_BUCKETS.key(), maxBuckets, _ -> {});
        this.typedKeys = typedKeys;
    }

    /** Returns the results by name. Each element of {@code partialsByNode} has one partial per aggregation. */
    public ObjectNode reduceAggregations(List<Aggregation> aggregations, List<List<PartialAggregate>> partialsByNode) {
        ObjectNode results = Json.MAPPER.createObjectNode();
        for (int i = 0; i < aggregations.size(); i++) {
            Aggregation aggregation = aggregations.get(i);
            results.set(
                    typedKeys ? aggregation.getTypeName() + "#" + aggregation.name : aggregation.name,
                    aggregation.reducePartials(selectPartials(partialsByNode, i), this));
        }
        return results;
    }

    static List<PartialAggregate> selectPartials(List<List<PartialAggregate>> partialsByNode, int aggregationIndex) {
        return partialsByNode.stream()
                .map(partials -> partials.get(aggregationIndex))
                .toList();
    }

    /** Returns false if a bucket that a node omitted could change the results. */
    public boolean isExact() {
        return exact;
    }

    void markInexact() {
        exact = false;
    }
}
