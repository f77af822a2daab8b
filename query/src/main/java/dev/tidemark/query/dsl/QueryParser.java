package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.NestedMapping;
import dev.tidemark.mapping.ObjectMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Compiles the query DSL. Invalid input causes an {@link ApiException} of status 400. */
public final class QueryParser {
    private static final String ERROR_TYPE = "parsing_exception";
    private static final int MAX_TERM_COUNT = 65_536;
    private static final List<Map.Entry<String, Occur>> BOOLEAN_CLAUSES = List.of(
            Map.entry("must", Occur.MUST),
            Map.entry("must_not", Occur.MUST_NOT),
            Map.entry("should", Occur.SHOULD),
            Map.entry("filter", Occur.FILTER));

    /** The queries that an object of a {@code nested} field can be tested against. */
    private static final Set<String> OBJECT_QUERY_TYPES = Set.of(
            "bool",
            "constant_score",
            "dis_max",
            "match_all",
            "match_none",
            "term",
            "terms",
            "range",
            "prefix",
            "exists",
            "match",
            "match_phrase",
            "match_bool_prefix",
            "multi_match",
            "simple_query_string",
            "geo_distance",
            "geo_bounding_box");

    private final Schema schema;
    private final int maxDepth;
    private final SearchTime now;
    private final FieldQueries fieldQueries;

    public QueryParser(Schema schema, int maxDepth, SearchTime now) {
        this(schema, maxDepth, now, new FieldQueries(now));
    }

    private QueryParser(Schema schema, int maxDepth, SearchTime now, FieldQueries fieldQueries) {
        this.schema = schema;
        this.maxDepth = maxDepth;
        this.now = now;
        this.fieldQueries = fieldQueries;
    }

    public Schema getSchema() {
        return schema;
    }

    /** Returns whether the matches of a query that this parser has returned depend on {@code now}. */
    public boolean hasRelativeDates() {
        return fieldQueries.hasRelativeDates();
    }

    /** Returns the field patterns of the queries that this parser has returned. */
    public Set<String> getFieldPatterns() {
        return fieldQueries.patterns.getExpandedPatterns();
    }

    /** Compiles {@code query}; null matches all documents. */
    public Query parseQuery(@Nullable JsonNode query) {
        try {
            return query == null
                    ? MatchAllDocsQuery.INSTANCE
                    : fieldQueries.budget.getAnalysisBudget().callTask(() -> parseClause(query, 1));
        } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
            throw new ApiException(400, "query_shard_exception", "failed to create query: " + e.getMessage());
        } catch (IndexSearcher.TooManyClauses e) {
            throw QueryBudget.createClauseError(
                    "the query has more clauses than [limits.max_clause_count] of " + e.getMaxClauseCount());
        }
    }

    private Query parseClause(JsonNode clause, int depth) {
        fieldQueries.budget.addClause();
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
        if (schema.findScope() != null && !OBJECT_QUERY_TYPES.contains(type)) {
            throw new ApiException(400, ERROR_TYPE, "unsupported query [" + type + "] in the [query] of [nested]");
        }
        return switch (type) {
            case "match_all" -> finishQuery(MatchAllDocsQuery.INSTANCE, body);
            case "match_none" -> finishQuery(FieldQueries.NO_MATCH, body);
            case "bool" -> finishQuery(parseBoolean(body, depth), body);
            case "constant_score" ->
                finishQuery(new ConstantScoreQuery(parseClause(body.getNode("filter"), depth + 1)), body);
            case "ids" -> {
                body.rejectFractionalIds("values");
                yield finishQuery(createIdsQuery(listTerms(body, "values")), body);
            }
            case "exists" -> finishQuery(createExistsQuery(body.getString("field")), body);
            case "nested" -> finishQuery(parseNested(body, depth), body);
            case "terms" -> parseTerms(body);
            case "geo_distance" -> finishQuery(parseGeoDistance(body), body);
            case "multi_match" -> finishQuery(new TextQueries(schema, fieldQueries, body).parseMultiMatch(), body);
            case "function_score" -> finishQuery(createFunctionParser(depth).parseFunctionScore(body), body);
            case "script_score" -> finishQuery(createFunctionParser(depth).parseScriptScore(body), body);
            case MoreLikeThisParser.QUERY_TYPE ->
                finishQuery(new MoreLikeThisParser(schema, fieldQueries, body).parseQuery(), body);
            case "rank_feature" -> finishQuery(RankFeature.parseQuery(schema, body), body);
            case "knn" ->
                parseFieldQuery(
                        type,
                        body,
                        null,
                        (name, parameters) -> NeighborRequest.parseQuery(
                                schema.resolveField(name),
                                parameters,
                                fieldQueries.budget,
                                filter -> parseClause(filter, depth + 1)));
            case "hybrid" -> throw body.createError("must be the top-level query of a search without [scroll]");
            case "boosting" -> {
                Query boosting = createFunctionParser(depth).parseBoosting(body);
                body.rejectUnreadKeys();
                yield boosting;
            }
            case "geo_bounding_box" -> {
                body.getChoice("type", "memory", "indexed");
                yield finishQuery(
                        parseGeoQuery(body, BoundingBox::parseBox, (field, box) -> box.createQuery(field)), body);
            }
            case "simple_query_string" ->
                finishQuery(SimpleQueryString.parseQuery(schema, fieldQueries, body, maxDepth), body);
            case "dis_max" -> finishQuery(parseDisjunctionMax(body, depth), body);
            case "match" -> parseMatch(type, body, MatchOptions.Mode.WORDS);
            case "match_bool_prefix" -> parseMatch(type, body, MatchOptions.Mode.WORDS_PREFIX);
            case "match_phrase" -> parseMatch(type, body, MatchOptions.Mode.PHRASE);
            case "match_phrase_prefix" -> parseMatch(type, body, MatchOptions.Mode.PHRASE_PREFIX);
            case "fuzzy" -> parseFieldQuery(type, body, "value", this::parseFuzzy);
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

    private Query parseNested(JsonObjectReader body, int depth) {
        String path = body.getString("path");
        JsonNode clause = body.getNode("query");
        String scoreMode = body.getChoice("score_mode", "avg", "sum", "max", "min", "none");
        boolean ignoreUnmapped = body.getBoolean("ignore_unmapped", false);
        NestedMapping nested = schema.resolveNested(path);
        if (nested == null && ignoreUnmapped) {
            return FieldQueries.NO_MATCH;
        }
        if (nested == null) {
            throw new IllegalArgumentException("[nested] failed to find nested object under path [" + path + "]");
        }
        return new NestedQuery(
                nested,
                new QueryParser(schema.withScope(nested), maxDepth, now, fieldQueries).parseClause(clause, depth + 1),
                NestedQuery.ScoreAggregate.valueOf(scoreMode.toUpperCase(Locale.ROOT)));
    }

    private FunctionScoreParser createFunctionParser(int depth) {
        return new FunctionScoreParser(schema, now, fieldQueries.budget, clause -> parseClause(clause, depth + 1));
    }

    private Query parseMatch(String type, JsonObjectReader body, MatchOptions.Mode mode) {
        if (body.listUnreadKeys().contains(StoredDocuments.ID_FIELD)
                && (mode == MatchOptions.Mode.WORDS || mode == MatchOptions.Mode.PHRASE)) {
            return parseFieldQuery(type, body, "query", (_, parameters) -> parseIdMatch(parameters, mode));
        }
        return parseFieldQuery(
                type,
                body,
                "query",
                (name, parameters) -> new TextQueries(schema, fieldQueries, parameters).parseMatch(name, mode));
    }

    /** An id is one unanalyzed term, so the parameters that combine words are only validated. */
    private Query parseIdMatch(JsonObjectReader parameters, MatchOptions.Mode mode) {
        TextQueries match = new TextQueries(schema, fieldQueries, parameters);
        match.readMatchParameters(mode);
        parameters.getChoice("zero_terms_query", "none", "all");
        if (match.options.analyzer != null || match.options.fuzziness != null) {
            throw parameters.createError("supports neither [analyzer] nor [fuzziness] for [_id]");
        }
        return createIdsQuery(List.of(parameters.getString("query")));
    }

    private Query parseFuzzy(String name, JsonObjectReader parameters) {
        Fuzziness fuzziness = Fuzziness.parseFuzziness(
                parameters.getString("fuzziness", "auto"),
                parameters.getInt("prefix_length", 0, 0, Integer.MAX_VALUE),
                TextQueries.readExpansionLimit(parameters, "max_expansions"),
                parameters.getBoolean("transpositions", true));
        return createValueQuery(
                name,
                parameters.getString("value"),
                (field, value) -> fieldQueries.createFuzzyQuery(field, value, fuzziness));
    }

    private Query parseDisjunctionMax(JsonObjectReader body, int depth) {
        body.getNode("queries");
        return combineDisjuncts(
                body.listNodes("queries").stream()
                        .map(clause -> parseClause(clause, depth + 1))
                        .toList(),
                readTieBreaker(body, 0));
    }

    static float readTieBreaker(JsonObjectReader parameters, float defaultValue) {
        float tieBreaker = (float) parameters.getDouble("tie_breaker", defaultValue);
        if (tieBreaker < 0 || tieBreaker > 1) {
            throw new IllegalArgumentException("[tie_breaker] must be between 0 and 1, got [" + tieBreaker + "]");
        }
        return tieBreaker;
    }

    static Query combineDisjuncts(List<Query> disjuncts, float tieBreaker) {
        return switch (disjuncts.size()) {
            case 0 -> FieldQueries.NO_MATCH;
            case 1 -> disjuncts.getFirst();
            default -> new DisjunctionMaxQuery(disjuncts, tieBreaker);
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
        String minimumShouldMatch = body.findShortString("minimum_should_match");
        boolean adjustPureNegative = body.getBoolean("adjust_pure_negative", true);
        BooleanQuery query = builder.build();
        if (query.clauses().isEmpty()) {
            return MatchAllDocsQuery.INSTANCE;
        }
        if (adjustPureNegative && query.clauses().stream().allMatch(BooleanClause::isProhibited)) {
            return builder.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER).build();
        }
        return MinimumShouldMatch.applyMinimum(query, minimumShouldMatch);
    }

    private Query parseTerms(JsonObjectReader body) {
        // An array is not the parameter boost, but the values of a field with that name.
        boolean namesBoostField = body.findNode("boost") instanceof ArrayNode;
        boolean normalized = body.getBoolean(JsonQueries.NORMALIZED_KEY, false);
        String name = namesBoostField ? "boost" : body.getOnlyUnreadKey("field");
        if (!body.getNode(name).isArray()) {
            throw body.createError("needs an array of values for [" + name + "]; terms lookup is not supported");
        }
        List<String> values = listTerms(body, name);
        body.rejectUnreadKeys();
        Query query = name.equals(StoredDocuments.ID_FIELD)
                ? createIdsQuery(values)
                : createValueQuery(
                        name, values, normalized ? fieldQueries::createKeyQuery : fieldQueries::createTermsQuery);
        return namesBoostField ? query : finishQuery(query, body);
    }

    private List<String> listTerms(JsonObjectReader body, String key) {
        List<String> values = body.listStrings(key);
        if (values.size() > MAX_TERM_COUNT) {
            throw ApiException.illegalArgument(
                    "[" + key + "] has " + values.size() + " values; the maximum is " + MAX_TERM_COUNT);
        }
        fieldQueries.budget.addValues(values.size());
        return values;
    }

    private Query createIdsQuery(List<String> ids) {
        if (schema.findScope() != null) {
            throw new IllegalArgumentException("[nested] does not support the field [_id] in its [query]");
        }
        return new TermInSetQuery(
                StoredDocuments.ID_FIELD,
                ids.stream().map(id -> StoredDocuments.createIdTerm(id).bytes()).toList());
    }

    private Query createExistsQuery(String name) {
        if (name.equals(StoredDocuments.ID_FIELD)) {
            return MatchAllDocsQuery.INSTANCE;
        }
        NestedMapping scope = schema.findScope();
        if (scope != null && (scope.getPath() + ".").startsWith(name + ".")) {
            // The term is exact only if every value that OpenSearch would find marks its object.
            scope.checkIncludedObjects();
            scope.getFields().forEach(FieldQueries::createExistsQuery);
            return new ConstantScoreQuery(new TermQuery(NestedMapping.createExistsTerm(scope.getPath())));
        }
        if (!name.contains("*") && !(schema.findMapping(name) instanceof ObjectMapping)) {
            FieldMapping field = schema.resolveField(name);
            return field == null
                    ? FieldQueries.NO_MATCH
                    : new ConstantScoreQuery(FieldQueries.createExistsQuery(field));
        }
        fieldQueries.patterns.addPattern(schema, name.contains("*") ? name : name + ".*");
        BooleanQuery.Builder disjunction = new BooleanQuery.Builder();
        Wildcards.CompiledPattern pattern = Wildcards.compilePattern(name);
        String objectPrefix = name + ".";
        for (FieldMapping field : schema.getFields()) {
            if (pattern.matchesText(field.getName()) || field.getName().startsWith(objectPrefix)) {
                fieldQueries.budget.addSelectedFields(1);
                disjunction.add(FieldQueries.createExistsQuery(field), Occur.SHOULD);
            }
        }
        return new ConstantScoreQuery(disjunction.build());
    }

    private Query parseGeoDistance(JsonObjectReader body) {
        body.getChoice("distance_type", "arc");
        double meters = Distances.parseMeters(body.getString("distance"), body.getString("unit", "m"));
        return parseGeoQuery(
                body, GeoPoint::parsePoint, (field, center) -> FieldQueries.createDistanceQuery(field, center, meters));
    }

    private <T> Query parseGeoQuery(
            JsonObjectReader body, Function<JsonNode, T> shapeParser, BiFunction<FieldMapping, T, Query> factory) {
        body.findNode("boost");
        body.getChoice("validation_method", "strict");
        boolean ignoreUnmapped = body.getBoolean("ignore_unmapped", false);
        String name = body.getOnlyUnreadKey("field");
        T shape = shapeParser.apply(body.getNode(name));
        FieldMapping field = schema.resolveField(name);
        if (field == null && ignoreUnmapped) {
            return FieldQueries.NO_MATCH;
        }
        if (field == null) {
            throw new IllegalArgumentException("failed to find geo_point field [" + name + "]");
        }
        return factory.apply(field, shape);
    }
}
