package dev.tidemark.gateway.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.TermSuggester;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One attempt of a search. The gateway composes {@code collapse}, {@code hybrid}, {@code top_hits} and {@code suggest} from several reads. */
final class ComposedSearch {
    private ComposedSearch() {}

    static CompletableFuture<ResponseWriter> executeSearch(
            Search search, ReadTask task, ReadSession session, SearchLimits limits, AtomicLong responseByteCount) {
        if (!isComposed(search)) {
            return new SearchOperation(search, task, session, limits, responseByteCount).executeSearch();
        }
        boolean hybrid = HybridSearch.isHybrid(search.body());
        boolean rewritable = NeighborClauses.isRewritable(search.body());
        Search filtered = hybrid ? HybridSearch.moveFilterIntoQueries(search, rewritable) : search;
        Function<Search, SubSearches> factory =
                parent -> new SubSearches(parent, task, session, limits, responseByteCount);
        CompletableFuture<Search> resolved = rewritable
                ? NeighborClauses.resolveNeighbors(factory.apply(filtered)).thenApply(filtered::withBody)
                : CompletableFuture.completedFuture(filtered);
        return resolved.thenApply(factory)
                .thenCompose(searches -> hybrid
                        ? new HybridSearch(searches).executeSearch()
                        : composeResponse(searches, searches.parent().body()))
                .thenApply(result -> createWriter(200, search.indexName(), result));
    }

    static boolean isComposed(Search search) {
        return search.body().has("collapse")
                || search.body().has("suggest")
                || HybridSearch.isHybrid(search.body())
                || TopHitsSearches.hasTopHits(search.body());
    }

    /** {@code pageBody} is the body of the parent of {@code searches}, possibly with another sort or count. */
    static CompletableFuture<ObjectNode> composeResponse(SubSearches searches, ObjectNode pageBody) {
        Search search = searches.parent();
        ObjectNode body = TopHitsSearches.removeTopHits(pageBody);
        JsonNode collapse = body.remove("collapse");
        JsonNode suggest = body.remove("suggest");
        TopHitsSearches topHits = new TopHitsSearches(searches);
        List<TermSuggester> suggesters =
                suggest == null ? List.of() : TermSuggester.parseSuggesters(suggest, searches.getSchema());
        if (suggest != null
                && !body.has("query")
                && TopHitsSearches.getChildren(search.body()).isEmpty()) {
            // As in OpenSearch, a request for suggestions alone has no hits.
            body.putObject("query").putObject("match_none");
        }
        CompletableFuture<ObjectNode> response = (collapse == null
                        ? searches.executeSearch(body)
                        : new CollapsedSearch(searches, body, collapse).executeSearch())
                .thenCompose(topHits::addTopHits);
        if (suggest != null && !suggesters.isEmpty()) {
            response = response.thenCombine(
                    searches.inspectShards(null, suggest),
                    (result, shards) -> addSuggestions(result, suggesters, shards, search.typedKeys()));
        }
        return response;
    }

    /** The values are serialized here, because the response may be rendered on a transport thread. */
    static ResponseWriter createWriter(int status, String indexName, JsonNode response) {
        Map<String, byte[]> properties = new LinkedHashMap<>();
        response.forEachEntry((name, value) -> properties.put(name, Json.MAPPER.writeValueAsBytes(value)));
        return ResponseWriter.createObjectWriter(
                status,
                indexName,
                output -> properties.forEach((name, json) -> {
                    output.getGenerator().writeName(name);
                    output.writeRawValue(json);
                }));
    }

    static CompletableFuture<ResponseWriter> explainScore(SubSearches searches, String id) {
        String indexName = searches.session()
                .getCatalog()
                .getIndex(searches.parent().indexName())
                .name();
        JsonNode query = new JsonObjectReader(
                        searches.parent().body(), "explain", "action_request_validation_exception")
                .getNode("query");
        new QueryParser(
                        AddedFieldCheck.createCheck(searches.session(), indexName)
                                .createSearchSchema(),
                        searches.limits().maxNestingDepth(),
                        searches.task().createSearchTime())
                .parseQuery(query);
        return LikedDocuments.insertSources(query, indexName, searches.task(), searches.session())
                .thenCompose(resolvedQuery -> searches.inspectShards(id, resolvedQuery))
                .thenApply(shards -> {
                    ObjectNode response = Json.MAPPER
                            .createObjectNode()
                            .put("_index", indexName)
                            .put("_id", id);
                    return shards.getFirst() instanceof ObjectNode explanation
                            ? createWriter(200, indexName, response.setAll(explanation))
                            : createWriter(404, indexName, response.put("matched", false));
                });
    }

    private static ObjectNode addSuggestions(
            ObjectNode response, List<TermSuggester> suggesters, List<JsonNode> shards, boolean typedKeys) {
        ObjectNode suggestions = response.putObject("suggest");
        for (TermSuggester suggester : suggesters) {
            List<JsonNode> candidates =
                    shards.stream().map(shard -> shard.get(suggestions.size())).toList();
            suggestions.set((typedKeys ? "term#" : "") + suggester.getName(), suggester.mergeCandidates(candidates));
        }
        return response;
    }
}
