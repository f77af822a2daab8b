package dev.tidemark.cli.differential;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/**
 * Generates one family of queries, aggregations or search options. To compare a new feature, implement this interface
 * in its own file and add it to the list in {@link SearchGenerator}. A supplier that is listed twice is chosen twice as
 * often.
 */
interface SearchFeature {
    /** Returns generators of queries that contain no other query. */
    default List<Supplier<ObjectNode>> listLeafQueries() {
        return List.of();
    }

    /** Returns generators of queries whose clauses come from {@code clauses}. */
    default List<Supplier<ObjectNode>> listCompoundQueries(Supplier<ObjectNode> clauses) {
        return List.of();
    }

    /** Returns generators of aggregations that take no sub-aggregations. */
    default List<Supplier<ObjectNode>> listMetricAggregations() {
        return List.of();
    }

    /** Returns generators of aggregations to which the caller may add sub-aggregations. */
    default List<Supplier<ObjectNode>> listBucketAggregations(Supplier<ObjectNode> queries) {
        return List.of();
    }

    /** May add options to {@code search}, which already has its query and aggregations. */
    default void addOptions(ObjectNode search) {}
}
