package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates {@code filter}, {@code filters} and {@code global} aggregations. */
record FilterAggregationFeature(RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listBucketAggregations(Supplier<ObjectNode> queries) {
        return List.of(() -> createObject("filter", queries.get()), () -> createFilters(queries));
    }

    private ObjectNode createFilters(Supplier<ObjectNode> queries) {
        Object filters = random.nextBoolean(40)
                ? random.createList(1, 3, queries)
                : createObject(
                        "z", queries.get(), "a", random.maybe(70, queries.get()), "Z", random.maybe(30, queries.get()));
        return createObject(
                "filters",
                createObject(
                        "filters", filters,
                        "other_bucket", random.maybe(30, random.nextBoolean(70)),
                        "other_bucket_key", random.maybe(20, "other")));
    }

    /** A {@code global} aggregation must be at the top level, so it wraps one that is. */
    @Override
    public void addOptions(ObjectNode search) {
        if (search.get("aggs") instanceof ObjectNode aggregations && random.nextBoolean(15)) {
            String name = aggregations.propertyNames().iterator().next();
            aggregations.set(
                    name,
                    createObject(
                            "global",
                            createObject(),
                            "aggs",
                            random.maybe(90, createObject(name, aggregations.get(name)))));
        }
    }
}
