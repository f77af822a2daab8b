package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Obtains the expected response to a search from OpenSearch with its shortcuts disabled. OpenSearch approximates
 * {@code terms} counts, takes some totals from statistics unless there is a {@code post_filter}, and sometimes skips the wrong documents if it need not count them or can prune by the first
 * sort column. So it gets an equivalent search without those options, while Tidemark gets the original.
 */
public final class ReferenceSearch {
    private static final int DEFAULT_TOTAL_HITS_LIMIT = 10_000;
    private static final int SHARD_SIZE = 20_000;

    private ReferenceSearch() {}

    /** Returns whether {@code actual} is the expected response to {@code search} with the URL query {@code parameters}. */
    public static boolean matchesReference(
            RestTarget oracle, String indexName, String parameters, String search, JsonNode actual) throws IOException {
        ObjectNode body = (ObjectNode) Json.MAPPER.readTree(search);
        JsonNode expected = oracle.execute(RestRequest.create(
                        "POST", "/" + indexName + "/_search" + parameters, rewriteRequest(indexName, body)))
                .parseJson();
        restoreResponse(body, expected);
        return ResponseComparison.findDifference("", expected, actual).isEmpty();
    }

    static ObjectNode rewriteRequest(String indexName, ObjectNode search) {
        ObjectNode request = search.deepCopy().put("track_total_hits", true);
        setShardSizes(request);
        request.putIfAbsent("post_filter", createObject("match_all", createObject()));
        if (needsConstantColumn(search)) {
            request.withArrayProperty("sort").insert(0, "_index");
            if (request.has("search_after")) {
                request.withArrayProperty("search_after").insert(0, indexName);
            }
        }
        return request;
    }

    /** Turns the response to the rewritten request into the response to {@code search}. */
    static void restoreResponse(ObjectNode search, JsonNode response) {
        if (!(response.path("hits") instanceof ObjectNode hits)) {
            return;
        }
        if (needsConstantColumn(search)) {
            hits.path("hits").forEach(hit -> ((ArrayNode) hit.get("sort")).remove(0));
        }
        JsonNode tracking = search.path("track_total_hits");
        if (!tracking.isBoolean()) {
            int limit = tracking.asInt(DEFAULT_TOTAL_HITS_LIMIT);
            if (hits.at("/total/value").asInt() > limit) {
                hits.set("total", createObject("value", limit, "relation", "gte"));
            }
        } else if (!tracking.asBoolean()) {
            hits.remove("total");
        }
    }

    private static boolean needsConstantColumn(ObjectNode search) {
        return !search.path("sort").isEmpty() && !search.path("sort").path(0).has("_score");
    }

    private static void setShardSizes(JsonNode parent) {
        for (JsonNode aggregation : parent.path("aggs")) {
            if (aggregation.path("terms") instanceof ObjectNode terms) {
                terms.put("shard_size", SHARD_SIZE);
            }
            setShardSizes(aggregation);
        }
    }
}
