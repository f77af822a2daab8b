package dev.tidemark.index.search.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.mapping.FieldMapping;
import dev.tidemark.core.mapping.GeoPoint;
import dev.tidemark.core.mapping.ObjectMapping;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.index.search.SourceFilter;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Compiles the query DSL. Invalid input causes an {@link ApiException} of status 400, or Lucene's TooManyClauses. */
public final class QueryParser {
    private static final String ERROR_TYPE = "parsing_exception";
    private static final int MAX_TERM_COUNT = 65_536;
    private static final List<Map.Entry<String, Occur>> BOOLEAN_CLAUSES = List.of(
            Map.entry("must", Occur.MUST),
            Map.entry("must_not", Occur.MUST_NOT),
            Map.entry("should", Occur.SHOULD),
            Map.entry("filter", Occur.FILTER));

    private final Schema schema;
    private final int maxDepth;
    private final FieldQueries fieldQueries;

    public QueryParser(Schema schema, int maxDepth, long nowMillis) {
        this.schema = schema;
        this.maxDepth = maxDepth;
        this.fieldQueries = new FieldQueries(nowMillis);
    }

    /** Compiles {@code query}; null matches all documents. */
    public Query parseQuery(@Nullable JsonNode query) {
        try {
            return query == null ? MatchAllDocsQuery.INSTANCE : parseClause(query, 1);
        } catch (IllegalArgumentException e) {
            throw new ApiException(400, "query_shard_exception", "failed to create query: " + e.getMessage());
        }
    }

    private Query parseClause(JsonNode clause, int depth) {
        if (depth > maxDepth) {
            throw ApiException.illegalArgument(
                    "the query is nested deeper than [limits.max_nesting_depth] of " + maxDepth);
        }
        if (!clause.isObject() || clause.size() != 1) {
            throw new ApiException(
                    400,
                    clause.isObject() && clause.isEmpty() ? "illegal_argument_exception" : ERROR_TYPE,
                    "a query must be an object with one key, its type; got the keys " + clause.propertyNames());
        }
        String type = clause.propertyNames().iterator().next();
        JsonObjectReader body = new JsonObjectReader(
                clause.get(type), type, type.equals("bool") ? "x_content_parse_exception" : ERROR_TYPE);
        return switch (type) {
            case "match_all" -> finishQuery(MatchAllDocsQuery.INSTANCE, body);
            case "match_none" -> finishQuery(FieldQueries.NO_MATCH, body);
            case "bool" -> finishQuery(parseBoolean(body, depth), body);
            case "constant_score" ->
                finishQuery(new ConstantScoreQuery(parseClause(body.getNode("filter"), depth + 1)), body);
            case "ids" -> finishQuery(createIdsQuery(listTerms(body, "values")), body);
            case "exists" -> finishQuery(createExistsQuery(body.getString("field")), body);
            case "terms" -> finishQuery(parseTerms(body), body);
            case "geo_distance" -> finishQuery(parseGeoDistance(body), body);
            case "multi_match" -> finishQuery(new TextQueries(schema, fieldQueries, body).parseMultiMatch(), body);
            case "match" ->
                parseFieldQuery(
                        type,
                        body,
                        "query",
                        (name, parameters) -> new TextQueries(schema, fieldQueries, parameters)
                                .parseMatch(schema.resolveField(name)));
            case "match_phrase" ->
                parseFieldQuery(
                        type,
                        body,
                        "query",
                        (name, parameters) -> new TextQueries(schema, fieldQueries, parameters)
                                .parseMatchPhrase(schema.resolveField(name)));
            case "range" ->
                parseFieldQuery(
                        type,
                        body,
                        null,
                        (name, parameters) -> fieldQueries.parseRangeQuery(schema.resolveField(name), parameters));
            case "term" ->
                parseFieldQuery(
                        type,
                        body,
                        "value",
                        (name, parameters) -> name.equals(StoredDocuments.ID_FIELD)
                                ? createIdsQuery(List.of(parameters.getString("value")))
                                : createValueQuery(name, parameters.getString("value"), fieldQueries::createTermQuery));
            case "prefix" ->
                parseFieldQuery(
                        type,
                        body,
                        "value",
                        (name, parameters) ->
                                createValueQuery(name, parameters.getString("value"), fieldQueries::createPrefixQuery));
            default -> throw new ApiException(400, ERROR_TYPE, "unsupported query [" + type + "]");
        };
    }

    private static Query finishQuery(Query query, JsonObjectReader parameters) {
        float boost = (float) parameters.getDouble("boost", 1);
        if (boost < 0) {
            throw ApiException.illegalArgument("[boost] must not be negative, got [" + boost + "]");
        }
        parameters.rejectUnreadKeys();
        return applyBoost(query, boost);
    }

    static Query applyBoost(Query query, float boost) {
        return boost == 1 ? query : new BoostQuery(query, boost);
    }

    /** Parses {@code {field: {parameters}}}, or {@code {field: value}} for the parameter {@code shorthandKey}. */
    private static Query parseFieldQuery(
            String type,
            JsonObjectReader body,
            @Nullable String shorthandKey,
            BiFunction<String, JsonObjectReader, Query> factory) {
        String name = body.getOnlyUnreadKey("field");
        JsonNode value = body.getNode(name);
        JsonObjectReader parameters = new JsonObjectReader(
                value.isObject() || shorthandKey == null
                        ? value
                        : Json.MAPPER.createObjectNode().set(shorthandKey, value),
                type,
                ERROR_TYPE);
        return finishQuery(factory.apply(name, parameters), parameters);
    }

    private <T> Query createValueQuery(String name, T value, BiFunction<FieldMapping, T, Query> factory) {
        FieldMapping field = schema.resolveField(name);
        return field == null ? FieldQueries.NO_MATCH : factory.apply(field, value);
    }

    private Query parseBoolean(JsonObjectReader body, int depth) {
        BooleanQuery.Builder builder = new BooleanQuery.Builder();
        for (Map.Entry<String, Occur> kind : BOOLEAN_CLAUSES) {
            body.listNodes(kind.getKey())
                    .forEach(clause -> builder.add(parseClause(clause, depth + 1), kind.getValue()));
        }
        String minimumShouldMatch = body.findString("minimum_should_match");
        boolean adjustPureNegative = body.getBoolean("adjust_pure_negative", true);
        BooleanQuery query = builder.build();
        if (query.clauses().isEmpty()) {
            return MatchAllDocsQuery.INSTANCE;
        }
        if (adjustPureNegative
                && query.getClauses(Occur.MUST_NOT).size() == query.clauses().size()) {
            return builder.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER).build();
        }
        return MinimumShouldMatch.applyMinimum(query, minimumShouldMatch);
    }

    private Query parseTerms(JsonObjectReader body) {
        body.findNode("boost");
        String name = body.getOnlyUnreadKey("field");
        if (!body.getNode(name).isArray()) {
            throw body.createError("needs an array of values for [" + name + "]; terms lookup is not supported");
        }
        List<String> values = listTerms(body, name);
        return name.equals(StoredDocuments.ID_FIELD)
                ? createIdsQuery(values)
                : createValueQuery(name, values, fieldQueries::createTermsQuery);
    }

    private static List<String> listTerms(JsonObjectReader body, String key) {
        List<String> values = body.listStrings(key);
        if (values.size() > MAX_TERM_COUNT) {
            throw ApiException.illegalArgument(
                    "[" + key + "] has " + values.size() + " values; the maximum is " + MAX_TERM_COUNT);
        }
        return values;
    }

    private static Query createIdsQuery(List<String> ids) {
        return new TermInSetQuery(
                StoredDocuments.ID_FIELD,
                ids.stream().map(id -> StoredDocuments.createIdTerm(id).bytes()).toList());
    }

    private Query createExistsQuery(String name) {
        if (name.equals(StoredDocuments.ID_FIELD)) {
            return MatchAllDocsQuery.INSTANCE;
        }
        if (!name.contains("*") && !(schema.findMapping(name) instanceof ObjectMapping)) {
            FieldMapping field = schema.resolveField(name);
            return field == null ? FieldQueries.NO_MATCH : new ConstantScoreQuery(field.createExistsQuery());
        }
        BooleanQuery.Builder disjunction = new BooleanQuery.Builder();
        for (FieldMapping field : schema.getFields()) {
            if (SourceFilter.matchesWildcard(name, field.getName())
                    || field.getName().startsWith(name + ".")) {
                disjunction.add(field.createExistsQuery(), Occur.SHOULD);
            }
        }
        return new ConstantScoreQuery(disjunction.build());
    }

    private Query parseGeoDistance(JsonObjectReader body) {
        body.findNode("boost");
        body.getChoice("distance_type", "arc");
        body.getChoice("validation_method", "strict");
        boolean ignoreUnmapped = body.getBoolean("ignore_unmapped", false);
        double meters = Distances.parseMeters(body.getString("distance"), body.getString("unit", "m"));
        String name = body.getOnlyUnreadKey("field");
        GeoPoint center = GeoPoint.parsePoint(body.getNode(name));
        if (ignoreUnmapped && schema.findMapping(name) == null) {
            return FieldQueries.NO_MATCH;
        }
        FieldMapping field = schema.resolveField(name);
        if (field == null) {
            throw new IllegalArgumentException("failed to find geo_point field [" + name + "]");
        }
        return FieldQueries.createDistanceQuery(field, center, meters);
    }
}
