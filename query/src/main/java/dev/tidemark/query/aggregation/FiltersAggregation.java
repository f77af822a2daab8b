package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.query.dsl.JsonQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** A {@code filters} aggregation. A bucket's key is the index of its filter; the other bucket follows the last. */
public final class FiltersAggregation extends BucketAggregation {
    private final List<JsonNode> filters;

    /** The name of each bucket; empty if the filters are an array. */
    private final List<String> bucketNames = new ArrayList<>();

    private final boolean hasOtherBucket;

    FiltersAggregation(String name, JsonObjectReader parameters, List<Aggregation> children) {
        super(name, children);
        String otherName = parameters.findString("other_bucket_key");
        hasOtherBucket = parameters.getBoolean("other_bucket", otherName != null);
        if (parameters.findNode("filters") instanceof ArrayNode) {
            filters = parameters.listNodes("filters");
        } else {
            Map<String, JsonNode> byName = new TreeMap<>();
            parameters.listProperties("filters").forEach(filter -> byName.put(filter.getKey(), filter.getValue()));
            filters = List.copyOf(byName.values());
            bucketNames.addAll(byName.keySet());
            bucketNames.add(otherName == null ? "_other_" : otherName);
            if (hasOtherBucket && byName.containsKey(bucketNames.getLast())) {
                throw new IllegalArgumentException("[other_bucket_key] of aggregation [" + name + "] is ["
                        + bucketNames.getLast() + "], which is also the name of a filter");
            }
        }
        if (filters.isEmpty()) {
            throw new IllegalArgumentException("[filters] of aggregation [" + name + "] cannot be empty");
        }
    }

    int getFilterCount() {
        return filters.size();
    }

    public List<JsonNode> getFilters() {
        return filters;
    }

    public boolean hasOtherBucket() {
        return hasOtherBucket;
    }

    @Override
    String getTypeName() {
        return "filters";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        return bucket.index() < filters.size()
                ? filters.get(bucket.index())
                : JsonQueries.negateQuery(JsonQueries.createDisjunction(filters));
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        int[] ordinals = new int[filters.size() + (hasOtherBucket ? 1 : 0)];
        MergedBuckets merged = new MergedBuckets(partials, ordinals.length, reducer);
        Arrays.setAll(ordinals, merged::assignOrdinal);
        writeBuckets(merged, ordinals, bucketNames.isEmpty() ? null : bucketNames::get, _ -> {}, reducer);
    }
}
