package dev.tidemark.gateway.search;

import static dev.tidemark.index.search.query.JsonQueries.addFilters;
import static dev.tidemark.index.search.query.JsonQueries.createExistsQuery;
import static dev.tidemark.index.search.query.JsonQueries.createKeyQuery;
import static dev.tidemark.index.search.query.JsonQueries.createQuery;
import static dev.tidemark.index.search.query.JsonQueries.negateQuery;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.mapping.FieldMapping;
import dev.tidemark.core.mapping.KeywordMapping;
import dev.tidemark.core.mapping.NumericMapping;
import dev.tidemark.core.mapping.NumericType;
import dev.tidemark.index.search.SearchDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search with {@code collapse}, which returns the best hit for each value of a field. Each round is an ordinary search
 * that excludes the values found so far, so it prunes like any other and finds at least one new value.
 */
final class CollapsedSearch {
    private static final int MAX_GROUP_COUNT = 1000;
    private static final int MAX_ROUND_SIZE = 2 * MAX_GROUP_COUNT;

    private final SubSearches searches;
    private final ObjectNode body;
    private final SearchDefinition definition;
    private final String fieldName;
    private final List<JsonNode> innerHits;

    /** By the field's value, which is JSON null for the documents without one. */
    private final Map<JsonNode, ObjectNode> bestHits = new LinkedHashMap<>();

    CollapsedSearch(SubSearches searches, ObjectNode body, JsonNode collapse) {
        this.searches = searches;
        this.body = body;
        definition = SearchDefinition.parseSearch(
                body, searches.getSchema(), searches.limits(), searches.task().getNowMillis());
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
        return searches.executeSearch(createRound(size))
                .thenCompose(response -> collectGroups(response, size)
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

    private CompletableFuture<List<ObjectNode>> collectGroups(ObjectNode response, int requestedSize) {
        int groupCount = getGroupCount();
        JsonNode hits = response.at("/hits/hits");
        for (int i = 0; i < hits.size() && bestHits.size() < groupCount; i++) {
            bestHits.putIfAbsent(getKey(hits.get(i)), (ObjectNode) hits.get(i));
        }
        if (hits.size() < requestedSize || bestHits.size() == groupCount) {
            return CompletableFuture.completedFuture(
                    bestHits.values().stream().skip(definition.from()).toList());
        }
        List<JsonNode> values =
                bestHits.keySet().stream().filter(key -> !key.isNull()).toList();
        List<JsonNode> filters = new ArrayList<>(List.of(negateQuery(createKeyQuery(fieldName, values))));
        if (values.size() < bestHits.size()) {
            filters.add(createExistsQuery(fieldName));
        }
        int size = limitRoundSize(2 * requestedSize);
        ObjectNode round = createRound(size).put("track_total_hits", false).remove(List.of("aggs", "aggregations"));
        round.set("post_filter", addFilters(definition.postFilter(), filters));
        return searches.executeSearch(round).thenCompose(next -> collectGroups(next, size));
    }

    private JsonNode getKey(JsonNode hit) {
        JsonNode values = hit.path("fields").path(fieldName);
        if (values.size() > 1) {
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
                targets.add(new TopHitsSearches.Target(
                        options,
                        addFilters(query, filters),
                        hit.withObjectProperty("inner_hits")
                                .putObject(options.get("name").asString())));
            }
        }
        return TopHitsSearches.fillTargets(searches, targets);
    }
}
