package dev.tidemark.cli.differential;

import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Compares two response bodies, apart from timings, shard bookkeeping and the wording of errors. */
public final class ResponseComparison {
    private static final Set<String> IGNORED_KEYS =
            Set.of("took", "_shards", "_replication", "_ignored", "terminated_early", "doc_count_error_upper_bound");
    private static final double RELATIVE_TOLERANCE = 1e-5;

    /** A sum near 0 keeps the rounding errors of its terms. */
    private static final double ABSOLUTE_TOLERANCE = 1e-12;

    private ResponseComparison() {}

    /** Returns the path and the values of the first difference. */
    public static Optional<String> findDifference(String path, JsonNode expected, JsonNode actual) {
        if (path.endsWith(".error") && expected.isObject()) {
            return findDifference(path + ".type", findRootType(expected), findRootType(actual));
        }
        if (expected.isObject() && actual.isObject()) {
            Set<String> keys = new TreeSet<>(expected.propertyNames());
            keys.addAll(actual.propertyNames());
            keys.removeAll(IGNORED_KEYS);
            // Tidemark adds this to the acknowledgement of a mapping that starts a rebuild.
            if (expected.has("acknowledged")
                    && actual.path("rebuild_generation").asInt(0) > 1) {
                keys.remove("rebuild_generation");
            }
            return keys.stream()
                    .flatMap(key -> findDifference(path + "." + key, expected.path(key), actual.path(key)).stream())
                    .findFirst();
        }
        if (expected.isArray() && actual.isArray() && expected.size() == actual.size()) {
            return IntStream.range(0, expected.size())
                    .boxed()
                    .flatMap(i -> findDifference(path + "[" + i + "]", expected.get(i), actual.get(i)).stream())
                    .findFirst();
        }
        boolean equal = expected.equals(actual)
                // OpenSearch adds an empty object to an aggregation whose filter it has rewritten.
                || (path.endsWith(".meta")
                        && path.contains(".aggregations.")
                        && expected.isEmpty()
                        && actual.isMissingNode())
                // Tidemark numbers the writes of all shards and indexes in one sequence.
                || (path.endsWith("._seq_no") && expected.isNumber() && actual.isNumber())
                // OpenSearch prints these as booleans in stats, and as strings elsewhere.
                || (path.endsWith("_as_string")
                        && expected.isBoolean()
                        && expected.asString().equals(actual.asString("")))
                || (expected.isFloatingPointNumber()
                        && actual.isFloatingPointNumber()
                        && Math.abs(expected.asDouble() - actual.asDouble())
                                <= RELATIVE_TOLERANCE * Math.abs(expected.asDouble()) + ABSOLUTE_TOLERANCE);
        return equal
                ? Optional.empty()
                : Optional.of(path + ": expected " + abbreviate(expected) + ", got " + abbreviate(actual));
    }

    /** OpenSearch wraps the error of a shard in a generic one, and Tidemark reports it directly. */
    private static JsonNode findRootType(JsonNode error) {
        return error.path("type").asString("").equals("search_phase_execution_exception")
                ? error.path("root_cause").path(0).path("type")
                : error.path("type");
    }

    static String abbreviate(JsonNode value) {
        String text = value.isMissingNode() ? "nothing" : (value.isArray() ? value.size() + " elements " : "") + value;
        return text.substring(0, Math.min(text.length(), 250));
    }
}
