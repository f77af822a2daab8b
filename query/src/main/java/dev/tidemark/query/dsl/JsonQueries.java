package dev.tidemark.query.dsl;

import dev.tidemark.core.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds queries of the DSL, for the searches that a gateway derives from a client's search. */
public final class JsonQueries {
    /** The parameter of {@code terms} that skips a keyword's normalizer, which may change a term that it has produced. In a {@code range}, it skips the rounding of a {@code scaled_float}. */
    public static final String NORMALIZED_KEY = "_normalized";

    private JsonQueries() {}

    /** Returns a {@code bool} query that scores by {@code query}, or all documents alike if that is null. */
    public static ObjectNode addFilters(@Nullable JsonNode query, List<JsonNode> filters) {
        ObjectNode result = Json.MAPPER.createObjectNode();
        ObjectNode clauses = result.putObject("bool");
        clauses.set(
                "must",
                query == null || query.isNull() ? createQuery("match_all", Json.MAPPER.createObjectNode()) : query);
        clauses.putArray("filter").addAll(filters);
        return result;
    }

    public static ObjectNode createQuery(String type, JsonNode body) {
        return Json.MAPPER.createObjectNode().set(type, body);
    }

    public static ObjectNode negateQuery(JsonNode query) {
        return createQuery("bool", createQuery("must_not", query));
    }

    public static ObjectNode createExistsQuery(String fieldName) {
        return createQuery("exists", Json.MAPPER.createObjectNode().put("field", fieldName));
    }

    public static ObjectNode createDisjunction(List<JsonNode> queries) {
        return queries.isEmpty()
                ? createQuery("match_none", Json.MAPPER.createObjectNode())
                : createQuery(
                        "bool",
                        createQuery("should", Json.MAPPER.createArrayNode().addAll(queries)));
    }

    /** Matches the documents that have one of {@code keys}, which are doc values of a keyword or a number. */
    public static ObjectNode createKeyQuery(String fieldName, List<JsonNode> keys) {
        return createQuery(
                "terms",
                createQuery(fieldName, Json.MAPPER.createArrayNode().addAll(keys))
                        .put(NORMALIZED_KEY, true));
    }
}
