package dev.tidemark.gateway.search;

import static dev.tidemark.query.dsl.JsonQueries.addFilters;
import static dev.tidemark.query.dsl.JsonQueries.createQuery;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.query.dsl.ListedNeighbors;
import dev.tidemark.query.dsl.NeighborRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites the {@code knn} clauses of a search. Two executions of one clause can find different neighbors, so wherever several searches
 * yield one result, each clause either lists its neighbors or is exact.
 */
final class NeighborClauses {
    private static final String QUERY_TYPE = "knn";

    private record Clause(String fieldName, ObjectNode parameters) {}

    private NeighborClauses() {}

    /** Returns whether {@code body} may have a clause. */
    static boolean isRewritable(JsonNode body) {
        return body.findValue(QUERY_TYPE) != null;
    }

    /** Throws status 400 if a clause of a client's {@code body} has a parameter that only a gateway may add. */
    static void rejectInternalParameters(JsonNode body) {
        for (JsonNode match : body.findValues(QUERY_TYPE)) {
            for (JsonNode parameters : match) {
                for (String key : List.of(NeighborRequest.EXACT_KEY, NeighborRequest.NEIGHBORS_KEY)) {
                    if (parameters.has("k") && parameters.has(key)) {
                        throw new ApiException(
                                400, "parsing_exception", "[" + QUERY_TYPE + "] does not support [" + key + "]");
                    }
                }
            }
            rejectInternalParameters(match);
        }
    }

    /** Returns a copy of {@code body} whose clauses find the nearest documents, on every replica. */
    static JsonNode makeExact(JsonNode body) {
        JsonNode copy = body.deepCopy();
        markExact(copy);
        return copy;
    }

    private static void markExact(JsonNode parent) {
        listAllClauses(parent).forEach(clause -> clause.parameters().put(NeighborRequest.EXACT_KEY, true));
    }

    /** Returns a copy of {@code query} whose clauses choose their neighbors among the matches of {@code filter}. */
    static JsonNode addFilter(JsonNode query, JsonNode filter) {
        JsonNode copy = query.deepCopy();
        List<Clause> clauses = listAllClauses(copy);
        NeighborRequest.checkQueryCount(clauses.size());
        for (Clause clause : clauses) {
            ObjectNode parameters = clause.parameters();
            parameters.set("filter", addFilters(parameters.get("filter"), List.of(filter)));
        }
        return copy;
    }

    /** Executes each clause of the parent of {@code searches} once, and returns a copy of its body that lists their neighbors. */
    static CompletableFuture<ObjectNode> resolveNeighbors(SubSearches searches) {
        ObjectNode copy = searches.parent().body().deepCopy();
        List<Clause> clauses = listClauses(copy);
        NeighborRequest.checkQueryCount(clauses.size());
        IndexMetadata index =
                searches.session().getCatalog().getIndex(searches.parent().indexName());
        int shardCount = searches.session().getActiveGeneration(index).layout().shardCount();
        return CompletableFuture.allOf(clauses.stream()
                        .map(clause -> resolveClause(searches, clause, shardCount))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> copy);
    }

    private static CompletableFuture<Void> resolveClause(SubSearches searches, Clause clause, int shardCount) {
        long hitCount = (long) shardCount * clause.parameters().get("k").asInt(0);
        if (hitCount < 1 || hitCount > searches.limits().maxResultWindow()) {
            // No search returns that many hits. The next one reports an invalid k.
            clause.parameters().put(NeighborRequest.EXACT_KEY, true);
            markExact(clause.parameters());
            return CompletableFuture.completedFuture(null);
        }
        ObjectNode unboosted = clause.parameters().deepCopy().without("boost");
        ObjectNode search = Json.MAPPER
                .createObjectNode()
                .put("size", hitCount)
                .put("_source", false)
                .put("track_total_hits", false)
                .set("query", createQuery(QUERY_TYPE, createQuery(clause.fieldName(), unboosted)));
        return searches.executeTransientSearch(search, new AtomicLong()).thenAccept(response -> {
            Map<String, Float> scoresById = new HashMap<>();
            response.at("/hits/hits")
                    .forEach(hit -> scoresById.put(
                            hit.get("_id").asString(), (float) hit.get("_score").asDouble()));
            clause.parameters().put(NeighborRequest.NEIGHBORS_KEY, ListedNeighbors.encodeNeighbors(scoresById));
        });
    }

    /** Includes a clause in the filter of another. */
    private static List<Clause> listAllClauses(JsonNode parent) {
        List<Clause> clauses = new ArrayList<>();
        for (JsonNode match : parent.findValues(QUERY_TYPE)) {
            clauses.addAll(parseClauses(match));
            clauses.addAll(listAllClauses(match));
        }
        return clauses;
    }

    /** Omits a clause in the filter of another. */
    private static List<Clause> listClauses(JsonNode parent) {
        List<Clause> clauses = new ArrayList<>();
        for (JsonNode match : parent.findValues(QUERY_TYPE)) {
            List<Clause> outerClauses = parseClauses(match);
            clauses.addAll(outerClauses.isEmpty() ? listClauses(match) : outerClauses);
        }
        return clauses;
    }

    /** {@code match} is the value of a key {@code knn}. A field or an aggregation may have that name, but then has no such parameters. */
    private static List<Clause> parseClauses(JsonNode match) {
        List<Clause> clauses = new ArrayList<>();
        match.forEachEntry((fieldName, value) -> {
            if (value instanceof ObjectNode parameters && parameters.has("vector") && parameters.has("k")) {
                clauses.add(new Clause(fieldName, parameters));
            }
        });
        return clauses;
    }
}
