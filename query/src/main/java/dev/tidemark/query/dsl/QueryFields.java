package dev.tidemark.query.dsl;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Finds the fields on which the matches of a query depend. */
public final class QueryFields {
    private static final String ALL_FIELDS = "*";

    private QueryFields() {}

    /**
     * Returns a superset of the fields and objects that {@code query} reads, or nothing if it has a field pattern or a clause whose fields are
     * unknown. {@link QueryParser} must have accepted {@code query}.
     */
    public static Optional<List<String>> findFieldNames(JsonNode query) {
        Set<String> names = new TreeSet<>();
        collectNames(query, names);
        return names.stream().anyMatch(name -> name.contains("*")) ? Optional.empty() : Optional.of(List.copyOf(names));
    }

    private static void collectNames(JsonNode clause, Set<String> names) {
        clause.forEachEntry((type, body) -> {
            switch (type) {
                case "match_all", "match_none", "ids" -> {}
                case "bool", "constant_score", "dis_max" ->
                    Stream.of("must", "must_not", "should", "filter", "queries")
                            .flatMap(key -> streamValues(body.path(key)))
                            .forEach(child -> collectNames(child, names));
                // The keys are the field's name, and options such as boost.
                case "term",
                        "terms",
                        "range",
                        "prefix",
                        "fuzzy",
                        "match",
                        "match_bool_prefix",
                        "match_phrase",
                        "match_phrase_prefix",
                        "geo_distance",
                        "geo_bounding_box" -> names.addAll(body.propertyNames());
                case "nested" -> names.add(body.path("path").asString(ALL_FIELDS));
                case "exists", "rank_feature" -> names.add(body.path("field").asString(ALL_FIELDS));
                case "knn" ->
                    body.forEachEntry((name, parameters) -> {
                        names.add(name);
                        collectNames(parameters.path("filter"), names);
                    });
                case "script_score" -> {
                    collectNames(body.path("query"), names);
                    names.addAll(ScoreScriptParser.listFieldNames(body.path("script")));
                }
                case "multi_match", "simple_query_string", MoreLikeThisParser.QUERY_TYPE -> {
                    List<String> fields = streamValues(body.path("fields"))
                            .map(field -> field.asString(ALL_FIELDS).split("\\^", -1)[0])
                            .toList();
                    names.addAll(fields.isEmpty() ? List.of(ALL_FIELDS) : fields);
                }
                default -> names.add(ALL_FIELDS);
            }
        });
    }

    private static Stream<JsonNode> streamValues(JsonNode node) {
        if (node.isMissingNode() || node.isNull()) {
            return Stream.empty();
        }
        return node.isArray() ? node.valueStream() : Stream.of(node);
    }
}
