package dev.tidemark.gateway.search;

import static dev.tidemark.query.dsl.JsonQueries.addFilters;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.aggregation.Aggregation;
import dev.tidemark.query.aggregation.AggregationParser;
import dev.tidemark.query.aggregation.BucketAggregation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code top_hits} aggregations of a search. Once the buckets are known, each gets a search for its documents. */
final class TopHitsSearches {
    private static final int MAX_SEARCH_COUNT = 256;
    private static final int MAX_WINDOW_SIZE = 100;
    private static final int DEFAULT_SIZE = 3;
    private static final List<String> SEARCH_KEYS = List.of(
            "from",
            "size",
            "sort",
            "_source",
            "highlight",
            "docvalue_fields",
            "stored_fields",
            "version",
            "seq_no_primary_term",
            "track_scores");

    /** The hits of {@code query} under {@code options} become the property {@code hits} of {@code result}. */
    record Target(JsonNode options, JsonNode query, ObjectNode result) {}

    private final SubSearches searches;
    private final List<Target> targets = new ArrayList<>();

    /** Shared by all buckets without documents. */
    private final ObjectNode emptyResult;

    TopHitsSearches(SubSearches searches) {
        this.searches = searches;
        emptyResult = Json.MAPPER
                .createObjectNode()
                .set("hits", createEmptyHits(searches.parent().totalAsInteger()));
        checkDefinitions(searches.parent().body());
    }

    /** Returns the aggregations of a search body, or the sub-aggregations of an aggregation. */
    static JsonNode getChildren(JsonNode parent) {
        return parent.path(getChildrenKey(parent));
    }

    private static String getChildrenKey(JsonNode parent) {
        return parent.has("aggs") ? "aggs" : "aggregations";
    }

    /** Returns whether a search body or an aggregation has a {@code top_hits} below it. */
    static boolean hasTopHits(JsonNode parent) {
        for (Map.Entry<String, JsonNode> child : getChildren(parent).properties()) {
            if (child.getValue().has("top_hits") || hasTopHits(child.getValue())) {
                return true;
            }
        }
        return false;
    }

    /** Returns a copy of {@code parent}, which shares the unchanged values with it. */
    static ObjectNode removeTopHits(ObjectNode parent) {
        ObjectNode copy = Json.MAPPER.createObjectNode().setAll(parent);
        if (hasTopHits(parent)) {
            ObjectNode children = copy.putObject(getChildrenKey(parent));
            getChildren(parent).forEachEntry((name, child) -> {
                if (!child.has("top_hits")) {
                    children.set(name, child instanceof ObjectNode object ? removeTopHits(object) : child);
                }
            });
        }
        return copy;
    }

    private void checkDefinitions(JsonNode parent) {
        getChildren(parent).forEachEntry((name, child) -> {
            if (child.has("top_hits")) {
                new JsonObjectReader(child, name, "parsing_exception").getOnlyUnreadKey("aggregation type");
                checkOptions(searches, "top_hits", child.get("top_hits"));
            } else {
                checkDefinitions(child);
            }
        });
    }

    static void checkOptions(SubSearches searches, String type, JsonNode options) {
        JsonObjectReader reader = new JsonObjectReader(options, type, "parsing_exception");
        SEARCH_KEYS.forEach(reader::findNode);
        reader.getChoice("explain", "false");
        if (type.equals("inner_hits")) {
            reader.getString("name");
            reader.getChoice("ignore_unmapped", "false");
        }
        reader.rejectUnreadKeys();
        reader.getInt("size", DEFAULT_SIZE, 0, MAX_WINDOW_SIZE - reader.getInt("from", 0, 0, MAX_WINDOW_SIZE));
        SearchDefinition.parseSearch(
                createBody(options),
                searches.getSchema(),
                searches.limits(),
                searches.task().createSearchTime());
    }

    static void checkSearchCount(long searchCount) {
        if (searchCount > MAX_SEARCH_COUNT) {
            throw ApiException.illegalArgument(
                    "[top_hits] or [inner_hits] is requested for more than " + MAX_SEARCH_COUNT + " buckets or groups");
        }
    }

    private static ObjectNode createBody(JsonNode options) {
        return Json.MAPPER
                .createObjectNode()
                .put("size", DEFAULT_SIZE)
                .setAll((ObjectNode) options)
                .retain(SEARCH_KEYS)
                .put("track_total_hits", true);
    }

    /** The filter that selects the bucket is not highlighted. */
    private static ObjectNode createSearch(Target target, @Nullable JsonNode originalQuery) {
        ObjectNode body = createBody(target.options()).set("query", target.query());
        if (body.get("highlight") instanceof ObjectNode highlight) {
            body.putObject("highlight")
                    .set("highlight_query", addFilters(originalQuery, List.of()))
                    .setAll(highlight);
        }
        return body;
    }

    static CompletableFuture<Void> fillTargets(SubSearches searches, List<Target> targets) {
        return CompletableFuture.allOf(targets.stream()
                .map(target -> searches.executeSearch(
                                createSearch(target, searches.parent().body().get("query")))
                        .thenAccept(response -> target.result().set("hits", response.get("hits"))))
                .toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<ObjectNode> addTopHits(ObjectNode response) {
        ObjectNode body = searches.parent().body();
        if (hasTopHits(body)) {
            JsonObjectReader reader = new JsonObjectReader(removeTopHits(body), "search", "parsing_exception");
            AggregationParser parser = new AggregationParser(
                    searches.getSchema(),
                    searches.limits().maxNestingDepth(),
                    searches.task().createSearchTime());
            findTargets(
                    body,
                    parser.parseAggregations(reader, 0),
                    response.withObjectProperty("aggregations"),
                    addFilters(SearchDefinition.readQuery(reader), List.of()));
        }
        return fillTargets(searches, targets).thenApply(_ -> response);
    }

    /** {@code query} matches the documents of {@code bucket}, which is a result of {@code parent} and has those of {@code aggregations}. */
    private void findTargets(JsonNode parent, List<Aggregation> aggregations, ObjectNode bucket, JsonNode query) {
        boolean typedKeys = searches.parent().typedKeys();
        for (Aggregation aggregation : aggregations) {
            JsonNode child = getChildren(parent).get(aggregation.getResultName(false));
            if (aggregation instanceof BucketAggregation grouping && hasTopHits(child)) {
                grouping.visitBuckets(
                        bucket.withObjectProperty(aggregation.getResultName(typedKeys)),
                        (inner, filter) -> findTargets(
                                child,
                                grouping.getChildren(),
                                inner,
                                addFilters(grouping.isGlobal() ? null : query, List.of(filter))));
            }
        }
        getChildren(parent).forEachEntry((name, child) -> {
            if (child.has("top_hits")) {
                String resultName = typedKeys ? "top_hits#" + name : name;
                searches.reserveResult(resultName);
                if (bucket.path("doc_count").asLong(1) == 0) {
                    bucket.set(resultName, emptyResult);
                } else {
                    targets.add(new Target(child.get("top_hits"), query, bucket.putObject(resultName)));
                    checkSearchCount(targets.size());
                }
            }
        });
    }

    private static ObjectNode createEmptyHits(boolean totalAsInteger) {
        ObjectNode hits = Json.MAPPER.createObjectNode().put("total", 0);
        if (!totalAsInteger) {
            hits.putObject("total").put("value", 0).put("relation", "eq");
        }
        hits.putNull("max_score").putArray("hits");
        return hits;
    }
}
