package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestResponse;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Recognizes the differences of generated searches that docs/compatibility.md explains. */
record KnownDifferences(GeneratedIndex index, Function<ObjectNode, ComparedResponses> searcher) {
    private static final int DEFAULT_SUGGESTION_COUNT = 5;
    private static final Pattern ROUNDED_DATE_ERROR =
            Pattern.compile("failed to parse date field \\[([^]]* [AP]M|\\d+-W\\d+-\\d)]");

    /** Matches at the end of a JSON string, or before the separator in the key of a range. */
    private static final Pattern NEGATIVE_FRACTION = Pattern.compile("(?<=[\"-])-\\d+\\.\\d{1,3}(?=[\"-])");

    private static final Pattern BUCKET_KEY_DIFFERENCE = Pattern.compile(".*\\.key: expected (\\d+), got (\\d+)");

    /** Returns whether Tidemark has refused a histogram on which OpenSearch may add empty buckets without end. */
    static boolean exhaustsOpenSearch(ObjectNode request, RestResponse actual) {
        return request.findValue("histogram") != null
                && actual.status() == 400
                && actual.describe().matches("(?s).*(is too small for the value|too_many_buckets).*");
    }

    /** Returns whether Tidemark's bulk {@code item} rejects a boolean that OpenSearch does not parse, since it stores none. */
    boolean rejectsUnindexedBoolean(JsonNode item) {
        String reason = item.at("/error/reason").asString("");
        return reason.endsWith("is not true or false")
                && index.listFields(field -> field.hasType("boolean") && !field.isSearchable()).stream()
                        .anyMatch(field -> reason.startsWith("failed to parse field [" + field.name() + "]"));
    }

    /** Returns the name of the documented reason why only one system rejects a search. */
    Optional<String> explainError(ComparedResponses responses) {
        if (responses.expectedStatus() == 400 && responses.actualStatus() == 200) {
            return explainRejection(responses);
        }
        if (responses.expectedStatus() == 200 && responses.actualStatus() == 400) {
            if (responses.actual().path("error").toString().contains("is not indexed")
                    && responses.request().findValues("range").stream()
                            .flatMap(JsonNode::valueStream)
                            .anyMatch(bounds -> bounds.isObject()
                                    && Stream.of("gt", "gte", "lt", "lte", "from", "to")
                                            .noneMatch(bounds::has))) {
                return Optional.of("range without bounds on an unsearchable field");
            }
            if (findRefusedField(responses, "is not indexed, which a fuzzy query needs")
                            .filter(field -> field.hasType("keyword") && !field.isIndexed() && field.hasDocValues())
                            .isPresent()
                    && responses.request().toString().matches("(?s).*(fuzz|~1).*")) {
                return Optional.of("fuzzy query on doc values");
            }
            if (findRefusedField(responses, "has no positions")
                    .filter(field -> !field.hasPositions())
                    .or(() -> findRefusedField(responses, "is not indexed")
                            .filter(field -> field.hasType("text") && !field.isIndexed()))
                    .filter(field -> agreesWithoutSynonyms(responses.request(), field))
                    .isPresent()) {
                return Optional.of("phrase with synonyms on a field without positions");
            }
            if (responses.actual().path("error").toString().contains("is requested for more than 256 buckets")
                    && countTopHits(responses.expected().path("aggregations")) > 256) {
                return Optional.of("top_hits in more than 256 buckets");
            }
            if (responses.expected().at("/hits/hits").isEmpty()
                    && responses
                            .actual()
                            .at("/error/reason")
                            .asString("")
                            .equals("field ["
                                    + responses
                                            .request()
                                            .at("/docvalue_fields/0")
                                            .asString("") + "] has no doc values")) {
                return Optional.of("docvalue_fields without doc values, and without hits");
            }
            return Optional.of("invalid clause beside one that matches nothing")
                    .filter(_ -> hasRejectedClause(responses));
        }
        return Optional.empty();
    }

    private Optional<GeneratedField> findRefusedField(ComparedResponses responses, String problem) {
        String reason = responses.actual().at("/error/reason").asString("");
        return index.listFields(field -> reason.contains("[" + field.name() + "] " + problem)).stream()
                .findFirst();
    }

    /**
     * OpenSearch checks a field for a single token, but not for several at one position. Returns whether an analyzer of the
     * search has synonyms, and both systems agree with the standard analyzer.
     */
    private boolean agreesWithoutSynonyms(ObjectNode search, GeneratedField field) {
        return Stream.concat(search.findValuesAsString("analyzer").stream(), Stream.of(getSearchAnalyzerName(field)))
                        .flatMap(this::streamComponentTypes)
                        .anyMatch(type -> type.startsWith("synonym"))
                && searcher.apply(EquivalentSearches.useStandardAnalyzer(search))
                        .findDifference()
                        .isEmpty();
    }

    /** Counts the {@code top_hits} of the buckets that have documents. */
    private static long countTopHits(JsonNode result) {
        return result.path("doc_count").asLong(1) == 0
                ? 0
                : result.propertyNames().stream()
                                .filter(name -> name.startsWith("top_hits#"))
                                .count()
                        + result.valueStream()
                                .mapToLong(KnownDifferences::countTopHits)
                                .sum();
    }

    private static boolean differsOnlyInMaxScore(ComparedResponses responses) {
        return areEqual(
                responses.expected(),
                Json.MAPPER.readTree(
                        responses.actual().toString().replace("\"max_score\":\"Infinity\"", "\"max_score\":null")));
    }

    private Optional<String> explainRejection(ComparedResponses responses) {
        String error = responses.expected().path("error").toString();
        if (ROUNDED_DATE_ERROR.matcher(error).find()
                && agreesWithEquivalent(responses, EquivalentSearches.replaceRoundedDates(responses.request()))) {
            return Optional.of("rounded date with a weekday or AM and PM");
        }
        if (error.contains("Can only use phrase queries")
                && agreesWithEquivalent(responses, EquivalentSearches.disableCrossFieldPhrases(responses.request()))) {
            return Optional.of("multi-word synonym in cross_fields without positions");
        }
        if (error.contains("without position data")
                && (matchesAsWords(responses)
                        || (responses.request().toString().contains("phrase_prefix")
                                && matchesAsWords(searcher.apply(removeScores(responses.request())))))) {
            return Optional.of("phrase of one position on a field without positions");
        }
        if (error.contains("Cannot search on field")
                && agreesWithEquivalent(
                        responses, EquivalentSearches.expandFieldPatterns(responses.request(), index))) {
            return Optional.of("pattern that matches an unsearchable field");
        }
        return Optional.empty();
    }

    /** Returns whether Tidemark's answer is OpenSearch's for the same search without phrases. */
    private boolean matchesAsWords(ComparedResponses responses) {
        String words = responses
                .request()
                .toString()
                .replace("phrase_prefix\"", "bool_prefix\"")
                .replace("\"match_phrase\"", "\"match\"")
                .replace("\"phrase\"", "\"best_fields\"")
                .replaceAll("\\\\\"(~\\d)?", "");
        return ResponseComparison.findDifference(
                        "",
                        searcher.apply((ObjectNode) Json.MAPPER.readTree(words)).expected(),
                        responses.actual())
                .isEmpty();
    }

    /** Returns whether both systems reject a part of the query, and Tidemark for the same reason as the whole. */
    private boolean hasRejectedClause(ComparedResponses responses) {
        return RequestMinimizer.listQueries(responses.request()).stream()
                .map(query -> searcher.apply(createObject("query", query)))
                .anyMatch(part -> part.expectedStatus() >= 400
                        && part.actual().path("error").equals(responses.actual().path("error")));
    }

    /** Returns the name of the documented difference between the results of a minimal search. */
    Optional<String> explainResults(ComparedResponses responses) {
        if (responses.expectedStatus() != 200 || responses.actualStatus() != 200) {
            return Optional.empty();
        }
        if (agreesWithEquivalent(responses, EquivalentSearches.replaceEpochBounds(responses.request(), index))
                && agreesWithoutKey(responses.request(), "time_zone")) {
            return Optional.of("time_zone with an epoch bound");
        }
        if (agreesWithEquivalent(responses, EquivalentSearches.replaceBasicDateFormats(responses.request(), index))
                && agreesWithoutKey(responses.request(), "time_zone")) {
            return Optional.of("time_zone with a basic_date bound");
        }
        if (agreesWithAllCompletions(responses.request())) {
            return Optional.of("prefix with more completions than max_expansions");
        }
        if (!index.listFields(field -> field.hasType("text") && !field.hasPositions())
                        .isEmpty()
                && agreesWithEquivalent(responses, EquivalentSearches.disableCrossFieldPhrases(responses.request()))) {
            return Optional.of("multi-word synonym in cross_fields without positions");
        }
        if (responses.request().findValues("multi_match").stream().anyMatch(query -> !query.has("fields"))
                && !index.listFields(field -> field.hasType("text") && !field.isIndexed())
                        .isEmpty()
                && agreesWithoutKey(responses.request(), "zero_terms_query")) {
            return Optional.of("pattern that matches an unsearchable field");
        }
        if (agreesWithAllSuggestions(responses)) {
            return Optional.of("most frequent suggestions");
        }
        if (overflowsIntegerSum(responses.request()) && agreesWithoutKey(responses.request(), "mode")) {
            return Optional.of("sort by a sum beyond the range of an integer");
        }
        if (differsOnlyInNegativeFractions(responses)) {
            return Optional.of("negative, fractional epoch_second");
        }
        if (differsOnlyInFragmentOverlaps(responses)) {
            return Optional.of("overlapping fragment for a one-character match at the end");
        }
        if (differsOnlyInEnclosedTokens(responses)) {
            return Optional.of("highlight of a token that encloses others");
        }
        if (agreesWithIsolatedFuzzyWords(responses)) {
            return Optional.of("score of a term to which two fuzzy words expand");
        }
        String difference = responses.findDifference().orElseThrow();
        Matcher keys = BUCKET_KEY_DIFFERENCE.matcher(difference);
        if (keys.matches()
                && responses.request().toString().matches("(?s)(?=.*Havana).*fixed_interval.*")
                && Long.parseLong(keys.group(1)) - Long.parseLong(keys.group(2))
                        == Duration.ofHours(1).toMillis()) {
            return Optional.of("fixed interval that starts at a repeated midnight");
        }
        if (responses.actual().at("/hits/max_score").asString("").equals("Infinity")
                && differsOnlyInMaxScore(responses)) {
            return Optional.of("infinite score");
        }
        if ((repeatsFunctionScore(responses.request()) || expandsNGrams(responses.request()))
                && hasEqualMatches(responses.request())) {
            return Optional.of("score of clauses that Lucene merges");
        }
        return explainScores(responses, difference);
    }

    private Optional<String> explainScores(ComparedResponses responses, String difference) {
        if (responses.request().findValues("function_score").stream().anyMatch(query -> query.has("min_score"))
                && agreesWithoutKey(responses.request(), "boost")) {
            return Optional.of("min_score of a boosted function_score");
        }
        if (difference.startsWith(".aggregations.cardinality#")
                && agreesWithEquivalent(responses, EquivalentSearches.moveMinScoreIntoQuery(responses.request()))) {
            return Optional.of("cardinality under min_score");
        }
        if (differsOnlyInRoundedTies(responses)) {
            return Optional.of("order of blended scores that differ by rounding");
        }
        if (hasBlendedScores(responses.request())
                && EquivalentSearches.listAdjacentScoreCursors(responses.request()).stream()
                        .anyMatch(search -> areEqual(
                                responses.expected(), searcher.apply(search).actual()))) {
            return Optional.of("search_after with a blended score that differs by rounding");
        }
        if (agreesWithEquivalent(
                responses, EquivalentSearches.scoreBothBooleansAsConstant(responses.request(), index))) {
            return Optional.of("score of both values of a boolean without doc values");
        }
        return Optional.empty();
    }

    private static boolean areEqual(JsonNode expected, JsonNode actual) {
        return ResponseComparison.findDifference("", expected, actual).isEmpty();
    }

    /** Returns whether OpenSearch answers {@code equivalent} as Tidemark has answered the original search. */
    private boolean agreesWithEquivalent(ComparedResponses responses, ObjectNode equivalent) {
        return !equivalent.equals(responses.request())
                && areEqual(searcher.apply(equivalent).expected(), responses.actual());
    }

    /** Returns whether OpenSearch agrees, apart from rounded ties, if only its search has the fuzzy words isolated. */
    private boolean agreesWithIsolatedFuzzyWords(ComparedResponses responses) {
        if (EquivalentSearches.isolateFuzzyWords(responses.request()).equals(responses.request())) {
            return false;
        }
        Function<ObjectNode, ComparedResponses> isolatingSearcher = search -> new ComparedResponses(
                search,
                200,
                searcher.apply(EquivalentSearches.isolateFuzzyWords(search)).expected(),
                200,
                searcher.apply(search).actual());
        ComparedResponses isolated = isolatingSearcher.apply(responses.request());
        return isolated.findDifference().isEmpty()
                || new KnownDifferences(index, isolatingSearcher).differsOnlyInRoundedTies(isolated);
    }

    /** Returns whether the sort values of a column with {@code mode: sum} differ, and OpenSearch's are the low 32 bits of Tidemark's. */
    private boolean overflowsIntegerSum(ObjectNode search) {
        return search.path("sort")
                .valueStream()
                .filter(column -> column.findPath("mode").asString("").equals("sum"))
                .map(column -> searcher.apply(createObject(
                        "sort", List.of(MappingGenerator.UNIQUE_FIELD, column), "size", 10_000, "_source", false)))
                .anyMatch(all -> {
                    JsonNode narrowed = all.actual().deepCopy();
                    narrowed.findValues("sort").stream()
                            .filter(values -> values.get(1).isLong())
                            .forEach(values -> ((ArrayNode) values)
                                    .set(1, (int) values.get(1).asLong()));
                    return all.findDifference().isPresent() && areEqual(all.expected(), narrowed);
                });
    }

    /** OpenSearch prints -9.75 seconds as -10.25: the floor, and the fraction above it. */
    private boolean differsOnlyInNegativeFractions(ComparedResponses responses) {
        String request = responses.request().toString();
        boolean printsSeconds = request.contains("epoch_second")
                || index.listFields(field -> field.getDateFormat().startsWith("epoch_second")).stream()
                        .anyMatch(field -> request.contains('"' + field.name() + '"'));
        String expected = responses.expected().toString();
        String converted = NEGATIVE_FRACTION
                .matcher(responses.actual().toString())
                .replaceAll(match -> {
                    BigDecimal seconds = new BigDecimal(match.group());
                    BigDecimal floor = seconds.setScale(0, RoundingMode.FLOOR);
                    String printed = floor.subtract(seconds.subtract(floor)).toPlainString();
                    return expected.contains(printed) ? printed : match.group();
                });
        return printsSeconds && areEqual(responses.expected(), Json.MAPPER.readTree(converted));
    }

    /** Returns whether the only differences are earlier starts of fragments that end in a one-character match. */
    private static boolean differsOnlyInFragmentOverlaps(ComparedResponses responses) {
        JsonNode expected = responses.expected().deepCopy();
        List<JsonNode> expectedHighlights = expected.findValues("highlight");
        List<JsonNode> actualHighlights = responses.actual().findValues("highlight");
        for (int hit = 0; hit < Math.min(expectedHighlights.size(), actualHighlights.size()); hit++) {
            JsonNode actualHighlight = actualHighlights.get(hit);
            expectedHighlights
                    .get(hit)
                    .forEachEntry((fieldName, fragments) ->
                            replaceOverlappingFragments((ArrayNode) fragments, actualHighlight.path(fieldName)));
        }
        return areEqual(expected, responses.actual());
    }

    /** Returns whether the responses are equal once adjacent highlighted parts of a word share their tags. */
    private boolean differsOnlyInEnclosedTokens(ComparedResponses responses) {
        UnaryOperator<JsonNode> joinParts =
                response -> Json.MAPPER.readTree(response.toString().replaceAll("</em>([^\\s<\"]*)<em>", "$1"));
        return index.getDefinition().toString().contains("word_delimiter_graph")
                && areEqual(joinParts.apply(responses.expected()), joinParts.apply(responses.actual()));
    }

    /** A fragment that starts where the one before it does can also precede that one in {@code expected}. */
    private static void replaceOverlappingFragments(ArrayNode expected, JsonNode actual) {
        for (int i = 0; i < Math.min(expected.size(), actual.size()); i++) {
            String fragment = actual.get(i).asString();
            int expectedIndex = expected.get(i).asString().endsWith(fragment) ? i : i - 1;
            if (fragment.matches("(?s).*<em>.</em>")
                    && expected.path(expectedIndex).asString("").endsWith(fragment)) {
                expected.remove(expectedIndex);
                expected.insert(i, fragment);
            }
        }
    }

    private boolean agreesWithAllCompletions(ObjectNode search) {
        ObjectNode copy = search.deepCopy();
        copy.findParents("max_expansions").stream()
                .filter(parameters -> !parameters.has("fuzziness"))
                .forEach(parameters -> ((ObjectNode) parameters).put("max_expansions", 1000));
        return !index.isScored()
                && !copy.equals(search)
                && searcher.apply(copy).findDifference().isEmpty();
    }

    /** Returns whether Tidemark's suggestions are the first of those that OpenSearch gives without a limit. */
    private boolean agreesWithAllSuggestions(ComparedResponses responses) {
        ObjectNode copy = responses.request().deepCopy();
        if (!copy.at("/suggest/spelling/term/sort").asString("").equals("frequency")) {
            return false;
        }
        copy.withObject("/suggest/spelling/term").put("size", 100);
        JsonNode expected = searcher.apply(copy).expected();
        for (JsonNode options : expected.path("suggest").findValues("options")) {
            while (options.size() > DEFAULT_SUGGESTION_COUNT) {
                ((ArrayNode) options).remove(DEFAULT_SUGGESTION_COUNT);
            }
        }
        return areEqual(expected, responses.actual());
    }

    private boolean agreesWithoutKey(ObjectNode search, String key) {
        ObjectNode copy = search.deepCopy();
        for (JsonNode parent = copy.findParent(key); parent != null; parent = copy.findParent(key)) {
            ((ObjectNode) parent).remove(key);
        }
        return !copy.equals(search) && searcher.apply(copy).findDifference().isEmpty();
    }

    private static boolean repeatsFunctionScore(ObjectNode search) {
        List<JsonNode> clauses = search.findValues("function_score");
        return Set.copyOf(clauses).size() < clauses.size();
    }

    /** Returns whether {@code search} has a fuzzy {@code match} on a field whose search analyzer has an n-gram tokenizer or filter. */
    private boolean expandsNGrams(ObjectNode search) {
        return index.listFields(field -> search.findPath(field.name()).has("fuzziness")).stream()
                .map(this::getSearchAnalyzerName)
                .flatMap(this::streamComponentTypes)
                .anyMatch(type -> type.endsWith("ngram"));
    }

    private String getSearchAnalyzerName(GeneratedField field) {
        return field.definition()
                .path("search_analyzer")
                .asString(
                        index.getAnalysis().getAnalysis().path("analyzer").has("default_search")
                                ? "default_search"
                                : field.definition().path("analyzer").asString("default"));
    }

    /** Returns the types of the custom tokenizer and token filters of an analyzer. */
    private Stream<String> streamComponentTypes(String analyzerName) {
        JsonNode analysis = index.getAnalysis().getAnalysis();
        JsonNode analyzer = analysis.path("analyzer").path(analyzerName);
        return Stream.concat(
                        Stream.of(analysis.path("tokenizer")
                                .path(analyzer.path("tokenizer").asString(""))),
                        analyzer.path("filter")
                                .valueStream()
                                .map(name -> analysis.path("filter").path(name.asString())))
                .map(component -> component.path("type").asString(""));
    }

    private static boolean hasBlendedScores(ObjectNode search) {
        return search.path("query").toString().matches("(?s).*(fuzz|~1|cross_fields).*");
    }

    /** Returns whether each rank has the same score in both systems, and so has each document. */
    private boolean differsOnlyInRoundedTies(ComparedResponses responses) {
        ObjectNode search = responses.request();
        Function<JsonNode, JsonNode> scores =
                response -> createObject("scores", response.at("/hits/hits").findValues("_score"));
        return hasBlendedScores(search)
                && responses.findDifference().orElseThrow().matches("(?s)\\.hits\\.hits\\[\\d+]\\._id:.*")
                && (!search.has("sort") || search.at("/sort/0").has("_score"))
                && ResponseComparison.findDifference(
                                "", scores.apply(responses.expected()), scores.apply(responses.actual()))
                        .isEmpty()
                && searcher.apply(createObject(
                                "query",
                                search.get("query"),
                                "sort",
                                List.of(MappingGenerator.UNIQUE_FIELD),
                                "track_scores",
                                true,
                                "size",
                                10_000))
                        .findDifference()
                        .isEmpty();
    }

    private boolean hasEqualMatches(ObjectNode search) {
        return search.has("query")
                && searcher.apply(removeScores(search)).findDifference().isEmpty();
    }

    private static ObjectNode removeScores(ObjectNode search) {
        return search.has("query")
                ? search.deepCopy()
                        .set("query", createObject("constant_score", createObject("filter", search.get("query"))))
                : search;
    }
}
