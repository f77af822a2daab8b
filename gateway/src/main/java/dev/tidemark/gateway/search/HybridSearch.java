package dev.tidemark.gateway.search;

import static dev.tidemark.query.dsl.JsonQueries.addFilters;
import static dev.tidemark.query.dsl.JsonQueries.createDisjunction;
import static dev.tidemark.query.dsl.JsonQueries.createQuery;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SortElement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search whose query is {@code hybrid}. One search per subquery ranks ids across all shards, the gateway fuses the rankings by reciprocal
 * rank, and a last search fetches the page. The count and the aggregations are those of the subqueries' union. All read one watermark.
 */
final class HybridSearch {
    private static final int RANK_CONSTANT = 60;
    private static final int MAX_QUERY_COUNT = 5;
    private static final List<String> HIT_KEYS =
            List.of("_source", "highlight", "docvalue_fields", "stored_fields", "version", "seq_no_primary_term");

    private final SubSearches searches;
    private final ObjectNode body;
    private final SearchDefinition definition;
    private final List<JsonNode> queries;
    private final int depth;

    private record FusedHit(String id, float score) {}

    /** The parent of {@code searches} is a result of {@link #moveFilterIntoQueries}. */
    HybridSearch(SubSearches searches) {
        this.searches = searches;
        body = searches.parent().body();

        JsonObjectReader reader = new JsonObjectReader(body.at("/query/hybrid"), "hybrid", "parsing_exception");
        reader.findNode("filter");
        queries = reader.listNodes("queries");
        if (queries.isEmpty() || queries.size() > MAX_QUERY_COUNT) {
            throw reader.createError("needs 1 to " + MAX_QUERY_COUNT + " [queries], got " + queries.size());
        }
        for (String key : List.of("collapse", "rescore", "search_after", "min_score")) {
            if (body.hasNonNull(key)) {
                throw reader.createError("cannot be combined with [" + key + "]");
            }
        }
        definition = SearchDefinition.parseSearch(
                TopHitsSearches.removeTopHits(body).without("suggest"),
                searches.getSchema(),
                searches.limits(),
                searches.task().createSearchTime());
        if (!isRelevanceOrder(definition.sort()) || !definition.hitFields().id()) {
            throw reader.createError("cannot be combined with [sort], or with [stored_fields] of [_none_]");
        }
        depth = reader.getInt(
                "pagination_depth",
                Math.max(1, definition.from() + definition.size()),
                1,
                searches.limits().maxResultWindow());
        reader.rejectUnreadKeys();
    }

    /**
     * Returns {@code search} with its {@code filter} in each subquery, and in each {@code knn} of those. If {@code rewritable}, a
     * {@code knn} in that filter becomes exact, so that all of its copies have the same neighbors.
     */
    static Search moveFilterIntoQueries(Search search, boolean rewritable) {
        ObjectNode body = search.body().deepCopy();
        if (!(body.at("/query/hybrid") instanceof ObjectNode hybrid) || !hybrid.hasNonNull("filter")) {
            return search;
        }
        JsonNode filter = rewritable ? NeighborClauses.makeExact(hybrid.remove("filter")) : hybrid.remove("filter");
        List<JsonNode> queries = new JsonObjectReader(hybrid, "hybrid", "parsing_exception").listNodes("queries");
        if (queries.size() <= MAX_QUERY_COUNT) {
            hybrid.putArray("queries")
                    .addAll(queries.stream()
                            .map(query -> addFilters(NeighborClauses.addFilter(query, filter), List.of(filter)))
                            .toList());
        }
        return search.withBody(body);
    }

    private static boolean isRelevanceOrder(List<JsonNode> sort) {
        try {
            return SortElement.isRelevanceOrder(SortElement.parseElements(sort));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    static boolean isHybrid(JsonNode body) {
        JsonNode query = body.path("query");
        return query.size() == 1 && query.has("hybrid");
    }

    CompletableFuture<ObjectNode> executeSearch() {
        Search parent = searches.parent();
        ObjectNode unionBody = copyBody().put("from", 0).put("size", 0).set("query", createDisjunction(queries));
        Search union = new Search(
                parent.indexName(),
                unionBody,
                parent.json(),
                parent.shape(),
                parent.typedKeys(),
                parent.totalAsInteger());
        CompletableFuture<ObjectNode> response = ComposedSearch.composeResponse(
                new SubSearches(
                        union, searches.task(), searches.session(), searches.limits(), searches.responseByteCount()),
                unionBody);
        if (definition.size() == 0) {
            return response;
        }
        List<CompletableFuture<ObjectNode>> rankings =
                queries.stream().map(this::searchRanking).toList();
        return CompletableFuture.allOf(rankings.toArray(CompletableFuture<?>[]::new))
                .thenCombine(response, (_, result) -> result)
                .thenCompose(result -> fetchPage(
                                fuseRankings(rankings.stream()
                                        .map(CompletableFuture::join)
                                        .toList()),
                                result.withObjectProperty("hits"))
                        .thenApply(_ -> result));
    }

    private ObjectNode copyBody() {
        return Json.MAPPER.createObjectNode().setAll(body);
    }

    private CompletableFuture<ObjectNode> searchRanking(JsonNode query) {
        return searches.executeSearch(copyBody()
                .retain("post_filter")
                .put("size", depth)
                .put("_source", false)
                .put("track_total_hits", false)
                .set("query", query));
    }

    /** Equal scores keep the order of the subqueries. */
    private static List<FusedHit> fuseRankings(List<ObjectNode> rankings) {
        Map<String, Double> scoresById = new LinkedHashMap<>();
        for (ObjectNode ranking : rankings) {
            JsonNode hits = ranking.at("/hits/hits");
            for (int rank = 1; rank <= hits.size(); rank++) {
                scoresById.merge(hits.get(rank - 1).get("_id").asString(), 1.0 / (RANK_CONSTANT + rank), Double::sum);
            }
        }
        return scoresById.entrySet().stream()
                .map(entry -> new FusedHit(entry.getKey(), entry.getValue().floatValue()))
                .sorted(Comparator.comparingDouble(FusedHit::score).reversed())
                .toList();
    }

    /** Sets {@code max_score} and {@code hits} in {@code result}. */
    private CompletableFuture<Void> fetchPage(List<FusedHit> fused, ObjectNode result) {
        if (!fused.isEmpty()) {
            result.put("max_score", fused.getFirst().score());
        }
        List<FusedHit> page =
                fused.stream().skip(definition.from()).limit(definition.size()).toList();
        ArrayNode ids = Json.MAPPER.createArrayNode();
        page.forEach(hit -> ids.add(hit.id()));
        ObjectNode fetch = copyBody()
                .retain(HIT_KEYS)
                .put("size", page.size())
                .put("track_total_hits", false)
                .set("query", createQuery("ids", createQuery("values", ids)));
        if (fetch.get("highlight") instanceof ObjectNode highlight) {
            fetch.putObject("highlight")
                    .set("highlight_query", createDisjunction(queries))
                    .setAll(highlight);
        }
        return searches.executeSearch(fetch).thenAccept(response -> {
            Map<String, ObjectNode> hitsById = new HashMap<>();
            response.at("/hits/hits").forEach(hit -> hitsById.put(hit.get("_id").asString(), (ObjectNode) hit));
            ArrayNode hits = result.putArray("hits");
            page.forEach(hit ->
                    hits.add(Objects.requireNonNull(hitsById.get(hit.id())).put("_score", hit.score())));
        });
    }
}
