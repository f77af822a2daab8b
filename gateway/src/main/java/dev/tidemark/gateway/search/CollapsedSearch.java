package dev.tidemark.gateway.search;

import static dev.tidemark.query.dsl.JsonQueries.addFilters;
import static dev.tidemark.query.dsl.JsonQueries.createExistsQuery;
import static dev.tidemark.query.dsl.JsonQueries.createKeyQuery;
import static dev.tidemark.query.dsl.JsonQueries.createQuery;
import static dev.tidemark.query.dsl.JsonQueries.negateQuery;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.SearchDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search with {@code collapse}, which returns the best hit for each value of a field. Each round is an ordinary search
 * that excludes the values found so far, so it prunes like any other and finds at least one new value. Most
 * hits of a later round are discarded, so it returns only ids and values, and a last search fetches those of the page.
 */
final class CollapsedSearch {
    private static final int MAX_GROUP_COUNT = 1000;
    private static final int MAX_ROUND_SIZE = 2 * MAX_GROUP_COUNT;

    /** A first round up to this size returns whole hits, which usually saves the last search. */
    private static final int MAX_FETCHED_ROUND_SIZE = 200;

    private final SubSearches searches;
    private final ObjectNode body;
    private final SearchDefinition definition;
    private final String fieldName;
    private final List<JsonNode> innerHits;

    /** By the field's value, which is JSON null for the documents without one. */
    private final Map<JsonNode, ObjectNode> bestHits = new LinkedHashMap<>();

    /** The values whose hit in {@code bestHits} has only its id and that value. */
    private final Set<JsonNode> unfetchedKeys = new HashSet<>();

    private final AtomicLong peakRoundByteCount = new AtomicLong();

    CollapsedSearch(SubSearches searches, ObjectNode body, JsonNode collapse) {
        this.searches = searches;
        this.body = body;
        definition = SearchDefinition.parseSearch(
                body, searches.getSchema(), searches.limits(), searches.task().createSearchTime());
        JsonObjectReader reader = new JsonObjectReader(collapse, "collapse", "x_content_parse_exception");
        fieldName = reader.getString("field");
        innerHits = reader.listNodes("inner_hits");
        reader.getInt("max_concurrent_group_searches", 1, 1, Integer.MAX_VALUE);
        reader.rejectUnreadKeys();
        if (!hasExactKeys(searches.getSchema().resolveField(fieldName))) {
            throw reader.createError("needs a keyword or numeric [field] with doc values, got [" + fieldName + "]");
        }
        if (definition.searchAfter() != null || definition.from() + definition.size() > MAX_GROUP_COUNT) {
            throw reader.createError("supports neither [search_after] nor a from + size over " + MAX_GROUP_COUNT);
        }
        if (!definition.rescores().isEmpty()) {
            throw reader.createError("cannot be combined with [rescore]");
        }
        innerHits.forEach(options -> TopHitsSearches.checkOptions(searches, "inner_hits", options));
        TopHitsSearches.checkSearchCount((long) definition.size() * innerHits.size());
    }

    /** Returns whether a {@code term} query finds exactly the documents that a response shows with a value of {@code field}. */
    private static boolean hasExactKeys(@Nullable FieldMapping field) {
        return field != null
                && field.hasDocValues()
                && (field instanceof KeywordMapping
                        || (field instanceof NumericMapping numeric
                                && numeric.getType() != NumericType.DATE
                                && numeric.getType() != NumericType.BOOLEAN));
    }

    CompletableFuture<ObjectNode> executeSearch() {
        int size = limitRoundSize(2 * getGroupCount());
        boolean fetched = definition.from() == 0 && size <= MAX_FETCHED_ROUND_SIZE;
        return searches.executeSearch(fetched ? createRound(size) : createKeyRound(size))
                .thenCompose(response -> collectGroups(response, size, fetched)
                        .thenCompose(_ -> fetchPage())
                        .thenCompose(page -> addInnerHits(page).thenApply(_ -> {
                            response.withObjectProperty("hits").putArray("hits").addAll(page);
                            return response;
                        })));
    }

    private int getGroupCount() {
        return definition.size() == 0 ? 0 : definition.from() + definition.size();
    }

    private int limitRoundSize(int size) {
        return Math.min(size, Math.min(MAX_ROUND_SIZE, searches.limits().maxResultWindow()));
    }

    private ObjectNode createRound(int size) {
        ObjectNode round =
                Json.MAPPER.createObjectNode().setAll(body).put("from", 0).put("size", size);
        List<JsonNode> fields = new JsonObjectReader(body, "search", "parsing_exception").listNodes("docvalue_fields");
        if (fields.stream()
                .noneMatch(field -> Wildcards.matchesWildcard(
                        (field.isObject() ? field.get("field") : field).asString(), fieldName))) {
            round.putArray("docvalue_fields").addAll(fields).add(fieldName);
        }
        return round;
    }

    private ObjectNode createKeyRound(int size) {
        ObjectNode round =
                createRound(size).remove(List.of("highlight", "stored_fields", "version", "seq_no_primary_term"));
        round.put("_source", false).putArray("docvalue_fields").add(fieldName);
        return round;
    }

    /** Restricts the hits of {@code round} to those that match {@code filters}, and omits what the first round has computed. */
    private ObjectNode restrictRound(ObjectNode round, List<JsonNode> filters) {
        return round.put("track_total_hits", false)
                .remove(List.of("aggs", "aggregations"))
                .set("post_filter", addFilters(definition.postFilter(), filters));
    }

    private CompletableFuture<List<ObjectNode>> fetchPage() {
        List<JsonNode> keys = bestHits.keySet().stream().skip(definition.from()).toList();
        List<ObjectNode> page = new ArrayList<>();
        ArrayNode ids = Json.MAPPER.createArrayNode();
        for (JsonNode key : keys) {
            ObjectNode hit = Objects.requireNonNull(bestHits.get(key));
            if (unfetchedKeys.contains(key)) {
                ids.add(hit.get("_id"));
            } else {
                page.add(hit);
            }
        }
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(page);
        }
        // These hits follow those of the first round, and the search returns them in order.
        return searches.executeSearch(
                        restrictRound(createRound(ids.size()), List.of(createQuery("ids", createQuery("values", ids)))))
                .thenApply(response -> {
                    response.at("/hits/hits").forEach(hit -> page.add((ObjectNode) hit));
                    return page;
                });
    }

    private CompletableFuture<Void> collectGroups(ObjectNode response, int requestedSize, boolean fetched) {
        int groupCount = getGroupCount();
        JsonNode hits = response.at("/hits/hits");
        for (int i = 0; i < hits.size() && bestHits.size() < groupCount; i++) {
            JsonNode key = getKey(hits.get(i));
            if (bestHits.putIfAbsent(key, (ObjectNode) hits.get(i)) == null && !fetched) {
                unfetchedKeys.add(key);
            }
        }
        if (hits.size() < requestedSize || bestHits.size() == groupCount) {
            return CompletableFuture.completedFuture(null);
        }
        List<JsonNode> values =
                bestHits.keySet().stream().filter(key -> !key.isNull()).toList();
        List<JsonNode> filters = new ArrayList<>(List.of(negateQuery(createKeyQuery(fieldName, values))));
        if (values.size() < bestHits.size()) {
            filters.add(createExistsQuery(fieldName));
        }
        int size = limitRoundSize(2 * requestedSize);
        return searches.executeTransientSearch(restrictRound(createKeyRound(size), filters), peakRoundByteCount)
                .thenCompose(next -> collectGroups(next, size, false));
    }

    private JsonNode getKey(JsonNode hit) {
        JsonNode values = hit.path("fields").path(fieldName);
        // A field that several elements of docvalue_fields select has each value several times.
        if (values.valueStream().distinct().count() > 1) {
            throw ApiException.illegalArgument("[collapse] needs a single value, but document ["
                    + hit.path("_id").asString("") + "] has several in [" + fieldName + "]");
        }
        return values.isEmpty() ? Json.MAPPER.nullNode() : values.get(0);
    }

    private CompletableFuture<Void> addInnerHits(List<ObjectNode> page) {
        // As in OpenSearch, the inner hits of a search without a query have the score 0.
        JsonNode query = body.hasNonNull("query")
                ? body.get("query")
                : createQuery("match_all", Json.MAPPER.createObjectNode().put("boost", 0));
        List<TopHitsSearches.Target> targets = new ArrayList<>();
        for (ObjectNode hit : page) {
            JsonNode key = getKey(hit);
            List<JsonNode> filters = new ArrayList<>(List.of(
                    key.isNull()
                            ? negateQuery(createExistsQuery(fieldName))
                            : createKeyQuery(fieldName, List.of(key))));
            if (definition.postFilter() != null) {
                filters.add(definition.postFilter());
            }
            for (JsonNode options : innerHits) {
                String name = options.get("name").asString();
                searches.reserveResult(name);
                targets.add(new TopHitsSearches.Target(
                        options,
                        addFilters(query, filters),
                        hit.withObjectProperty("inner_hits").putObject(name)));
            }
        }
        return TopHitsSearches.fillTargets(searches, targets);
    }
}
