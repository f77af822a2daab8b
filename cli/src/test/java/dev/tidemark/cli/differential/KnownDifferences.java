package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import dev.tidemark.rig.client.RestResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Recognizes the differences of generated searches that docs/compatibility.md explains. */
record KnownDifferences(GeneratedIndex index, Function<ObjectNode, ComparedResponses> searcher) {
    private static final Pattern ROUNDED_DATE_ERROR =
            Pattern.compile("failed to parse date field \\[([^]]* [AP]M|\\d+-W\\d+-\\d)]");

    private static final Pattern BUCKET_KEY_DIFFERENCE = Pattern.compile(".*\\.key: expected (\\d+), got (\\d+)");

    /** Returns whether Tidemark has refused a histogram on which OpenSearch may add empty buckets without end. */
    static boolean exhaustsOpenSearch(ObjectNode request, RestResponse actual) {
        return request.findValue("histogram") != null
                && actual.status() == 400
                && actual.describe().matches("(?s).*(is too small for the value|too_many_buckets).*");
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
            if (responses.actual().path("error").toString().contains("which a fuzzy query needs")) {
                return Optional.of("fuzzy query on doc values");
            }
            if (responses.actual().path("error").toString().contains("has no positions")
                    && index.getDefinition().toString().contains("synonym")) {
                return Optional.of("phrase with synonyms on a field without positions");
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

    private Optional<String> explainRejection(ComparedResponses responses) {
        String error = responses.expected().path("error").toString();
        if (ROUNDED_DATE_ERROR.matcher(error).find()) {
            return Optional.of("rounded date with a weekday or AM and PM");
        }
        if (error.contains("Can only use phrase queries")
                && responses.request().toString().contains("cross_fields")) {
            return Optional.of("multi-word synonym in cross_fields without positions");
        }
        if (error.contains("without position data")
                && (responses.request().toString().contains("phrase_prefix") || matchesAsWords(responses))) {
            return Optional.of("phrase of one position on a field without positions");
        }
        if (error.contains("Cannot search on field")
                && responses.request().findValues("fields").toString().contains("*")) {
            return Optional.of("pattern that matches an unsearchable field");
        }
        return Optional.empty();
    }

    /** Returns whether Tidemark's answer is OpenSearch's for the same search without phrases. */
    private boolean matchesAsWords(ComparedResponses responses) {
        String words = responses
                .request()
                .toString()
                .replace("\"match_phrase\"", "\"match\"")
                .replace("\"phrase\"", "\"best_fields\"");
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
        for (JsonNode range : responses.request().findParents("time_zone")) {
            if (agreesWithoutKey(responses.request(), "time_zone")
                    && range.valueStream()
                            .anyMatch(bound -> bound.asString().matches("-?\\d{7,}(\\|\\|.*)?|0(\\|\\|.*)?"))) {
                return Optional.of("time_zone with an epoch bound");
            }
        }
        String difference = responses.findDifference().orElseThrow();
        if (difference.matches(".*: expected \".*-\\d+\\.\\d{1,3}(-.*)?\", got \".*-\\d+\\.\\d{1,3}(-.*)?\"")) {
            return Optional.of("negative, fractional epoch_second");
        }
        if (difference.matches("(?s)[^:]*\\.highlight\\..*")
                && responses.expected().findValues("highlight").toString().matches("(?s).*<em>.</em>\".*")) {
            return Optional.of("overlapping fragment for a one-character match at the end");
        }
        Matcher keys = BUCKET_KEY_DIFFERENCE.matcher(difference);
        if (keys.matches()
                && responses.request().toString().matches("(?s)(?=.*Havana).*fixed_interval.*")
                && Long.parseLong(keys.group(1)) - Long.parseLong(keys.group(2))
                        == Duration.ofHours(1).toMillis()) {
            return Optional.of("fixed interval that starts at a repeated midnight");
        }
        if (responses.actual().at("/hits/max_score").asString("").equals("Infinity")) {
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
                && responses.request().has("min_score")) {
            return Optional.of("cardinality under min_score");
        }
        if (differsOnlyInRoundedTies(responses)) {
            return Optional.of("order of blended scores that differ by rounding");
        }
        for (GeneratedField field : index.listFields(field -> field.hasType("boolean") && !field.hasDocValues())) {
            if (responses.request().findValue(field.name()) != null && hasEqualMatches(responses.request())) {
                return Optional.of("score of both values of a boolean without doc values");
            }
        }
        return Optional.empty();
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

    /** Returns whether {@code search} has a fuzzy {@code match} on a field whose analyzer has an n-gram tokenizer or filter. */
    private boolean expandsNGrams(ObjectNode search) {
        JsonNode analysis = index.getAnalysis().getAnalysis();
        return index.listFields(field -> search.findPath(field.name()).has("fuzziness")).stream()
                .map(field -> analysis.path("analyzer")
                        .path(field.definition().path("analyzer").asString("default")))
                .flatMap(analyzer -> Stream.concat(
                        Stream.of(analysis.path("tokenizer")
                                .path(analyzer.path("tokenizer").asString(""))),
                        analyzer.path("filter")
                                .valueStream()
                                .map(name -> analysis.path("filter").path(name.asString()))))
                .anyMatch(component -> component.path("type").asString("").endsWith("ngram"));
    }

    /** Returns whether each rank has the same score in both systems, and so has each document. */
    private boolean differsOnlyInRoundedTies(ComparedResponses responses) {
        ObjectNode search = responses.request();
        Function<JsonNode, JsonNode> scores =
                response -> createObject("scores", response.at("/hits/hits").findValues("_score"));
        return search.path("query").toString().matches("(?s).*(fuzz|~1|cross_fields).*")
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
                                2000))
                        .findDifference()
                        .isEmpty();
    }

    private boolean hasEqualMatches(ObjectNode search) {
        return search.has("query")
                && searcher.apply(search.deepCopy()
                                .set(
                                        "query",
                                        createObject("constant_score", createObject("filter", search.get("query")))))
                        .findDifference()
                        .isEmpty();
    }
}
