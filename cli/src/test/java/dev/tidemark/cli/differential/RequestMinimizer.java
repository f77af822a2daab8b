package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reduces a request body to the parts that cause a difference. */
final class RequestMinimizer {
    private static final Set<String> QUERY_KEYS =
            Set.of("query", "post_filter", "must", "filter", "should", "must_not", "queries", "positive", "negative");
    private static final int MAX_ATTEMPT_COUNT = 400;

    private RequestMinimizer() {}

    /** Returns the smallest body found for which {@code differs} still holds. */
    static ObjectNode minimizeBody(ObjectNode body, Predicate<ObjectNode> differs) {
        ObjectNode smallest = body;
        List<JsonNode> candidates = listReductions(smallest);
        int candidateIndex = 0;
        int failureCount = 0;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && failureCount < candidates.size(); attempt++) {
            candidateIndex %= candidates.size();
            ObjectNode candidate = (ObjectNode) candidates.get(candidateIndex);
            if (differs.test(candidate)) {
                smallest = candidate;
                candidates = listReductions(smallest);
                failureCount = 0;
            } else {
                candidateIndex++;
                failureCount++;
            }
        }
        return smallest;
    }

    /** Returns copies of {@code node} that lack one part, or in which a clause replaces its parent query. */
    private static List<JsonNode> listReductions(JsonNode node) {
        List<JsonNode> reductions = new ArrayList<>();
        if (node instanceof ObjectNode object) {
            for (String key : object.propertyNames()) {
                // Without min_doc_count, OpenSearch runs out of memory on a histogram of very large values.
                // Without max_expansions, a prefix can differ for another reason.
                if (!key.equals("min_doc_count") && !key.equals("max_expansions")) {
                    reductions.add(createObject().setAll(object).without(key));
                }
                List<JsonNode> replacements =
                        QUERY_KEYS.contains(key) ? listQueries(object.get(key)) : new ArrayList<>();
                replacements.addAll(listReductions(object.get(key)));
                replacements.forEach(
                        value -> reductions.add(createObject().setAll(object).set(key, value)));
            }
        } else if (node instanceof ArrayNode array) {
            List<JsonNode> elements = List.copyOf(array.values());
            if (elements.size() > 8) {
                return List.of(
                        array.arrayNode().addAll(elements.subList(0, elements.size() / 2)),
                        array.arrayNode().addAll(elements.subList(elements.size() / 2, elements.size())));
            }
            for (int i = 0; i < elements.size(); i++) {
                List<JsonNode> prefix = elements.subList(0, i);
                List<JsonNode> suffix = elements.subList(i + 1, elements.size());
                if (elements.size() > 1) {
                    reductions.add(array.arrayNode().addAll(prefix).addAll(suffix));
                }
                listReductions(elements.get(i))
                        .forEach(element -> reductions.add(
                                array.arrayNode().addAll(prefix).add(element).addAll(suffix)));
            }
        }
        return reductions;
    }

    /** Returns the queries that are nested in {@code node}, at any depth. */
    static List<JsonNode> listQueries(JsonNode node) {
        List<JsonNode> queries = new ArrayList<>();
        node.properties().stream()
                .filter(property -> QUERY_KEYS.contains(property.getKey()))
                .map(Map.Entry::getValue)
                .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
                .filter(JsonNode::isObject)
                .forEach(queries::add);
        node.forEach(child -> queries.addAll(listQueries(child)));
        return queries;
    }
}
