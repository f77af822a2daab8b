package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.query.SortElement;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The position of a scroll, which is {@code search_after} in a point in time. Its id holds all of that, so any gateway can
 * continue it, and a repeated request returns the same page.
 *
 * @param body the search for the next page, whose sort ends with {@code _doc}
 * @param storedOnNodes whether {@code body} has only {@code search_after}, and the index nodes hold the rest with the point
 * @param total the {@code hits.total} of the first page; null before that
 * @param nowMillis the value of {@code now} on every page
 */
record Scroll(
        PointInTime point,
        ObjectNode body,
        boolean storedOnNodes,
        @Nullable JsonNode total,
        long nowMillis) {
    private static final int MAX_BODY_BYTES = 1 << 20;

    /** Clients send the id in the request line, which proxies limit to as little as 4 kB. */
    private static final int MAX_INLINE_BODY_BYTES = 2048;

    /** Returns the search for the first page. */
    static ObjectNode createBody(SearchOperation.Search search) {
        ObjectNode body = search.body().deepCopy().put("track_total_hits", true);
        JsonObjectReader reader = new JsonObjectReader(body, "scroll", "action_request_validation_exception");
        if (reader.getInt("from", 0, 0, Integer.MAX_VALUE) > 0
                || reader.getInt("size", 1, 0, Integer.MAX_VALUE) == 0
                || body.hasNonNull("search_after")
                || body.has("collapse")
                || search.json().length > MAX_BODY_BYTES) {
            throw reader.createError("takes no [from], [search_after], [collapse], [size] of 0, or body of more than "
                    + MAX_BODY_BYTES + " bytes");
        }
        List<JsonNode> requestedSort = reader.listNodes("sort");
        ArrayNode sort = body.putArray("sort").addAll(requestedSort);
        (sort.isEmpty() ? sort.add("_score") : sort).add("_doc");
        return body;
    }

    /** Decodes only the beginning of a scroll id. */
    static PointInTime decodePoint(String text) {
        return PointInTime.decodeId(text.split("\\.", 2)[0]);
    }

    static Scroll decodeId(String text, LongConsumer memoryReserver) {
        String[] parts = text.split("\\.", 2);
        byte[] json = RestRequest.parseValue("scroll_id", parts[parts.length - 1], Base64.getUrlDecoder()::decode);
        memoryReserver.accept(RestRequest.estimateTreeBytes(json));
        ObjectNode state = ReadParameters.parseBody(json, 0, json.length);
        boolean storedOnNodes = state.has("cursor");
        if (!(state.get(storedOnNodes ? "cursor" : "body") instanceof ObjectNode body)
                || !state.path("now").canConvertToLong()) {
            throw ApiException.illegalArgument("invalid [scroll_id]");
        }
        return new Scroll(
                PointInTime.decodeId(parts[0]),
                body,
                storedOnNodes,
                state.path("total"),
                state.get("now").asLong());
    }

    /** Returns the search of the later pages if this is the first, and the id cannot hold it. */
    byte @Nullable [] findBodyToStore() {
        byte[] json = total == null ? Json.MAPPER.writeValueAsBytes(createNextBody()) : null;
        return json != null && json.length > MAX_INLINE_BODY_BYTES ? json : null;
    }

    /** Returns this position with its whole search. */
    Scroll resolveBody(byte @Nullable [] storedBody) {
        if (!storedOnNodes) {
            return this;
        }
        if (storedBody == null) {
            throw ApiException.illegalArgument("invalid [scroll_id]: its point in time has no search");
        }
        return new Scroll(
                point,
                ReadParameters.parseBody(storedBody, 0, storedBody.length).setAll(body),
                false,
                total,
                nowMillis);
    }

    private ObjectNode createNextBody() {
        return body.deepCopy().put("track_total_hits", false).remove(List.of("aggs", "aggregations", "suggest"));
    }

    CompletableFuture<ResponseWriter> readPage(SubSearches searches, boolean omitsBodyFromId) {
        searches.task().setNowMillis(nowMillis);
        return ComposedSearch.composeResponse(searches, body).thenApply(response -> {
            ObjectNode hits = response.withObjectProperty("hits");
            if (total != null) {
                hits.set("total", total);
            }
            ObjectNode nextBody = omitsBodyFromId ? createNextBody().retain("search_after") : createNextBody();
            List<JsonNode> requestedSort = body.path("sort")
                    .valueStream()
                    .limit(Math.max(0, body.path("sort").size() - 1))
                    .toList();
            boolean relevanceOrder = SortElement.isRelevanceOrder(SortElement.parseElements(requestedSort));
            for (JsonNode hit : hits.get("hits")) {
                if (hit.get("sort") instanceof ArrayNode sort) {
                    nextBody.set("search_after", sort.deepCopy());
                    sort.remove(sort.size() - 1);
                }
                if (relevanceOrder) {
                    ((ObjectNode) hit).remove("sort");
                }
            }
            byte[] state = Json.MAPPER.writeValueAsBytes(Json.MAPPER
                    .createObjectNode()
                    .put("now", nowMillis)
                    .set(omitsBodyFromId ? "cursor" : "body", nextBody)
                    .set("total", hits.get("total")));
            response.put(
                    "_scroll_id",
                    point.encodeId() + "." + Base64.getUrlEncoder().encodeToString(state));
            return point.labelResponse(ComposedSearch.createWriter(200, point.indexName(), response));
        });
    }
}
