package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Draws mappings, values and increments over a few paths. Its JSON texts have single quotes. */
final class UpdateGenerator {
    /** {@code n} is {@code nested}. */
    static final List<String> OBJECT_PATHS = List.of("o", "o.s", "n", "n.s");

    static final List<String> LEAF_PATHS = List.of("a", "b", "t", "added", "o.a", "o.s.a", "n.a", "n.s.a");
    static final String COPY_TARGET = "t";

    /** Only a change in place maps it. */
    static final String ADDED_FIELD = "added";

    static final List<String> PARTIAL_POINTS = List.of("{'lat':3}", "{}", "{'label':1}");

    private static final List<String> POINTS = Stream.concat(
                    Stream.of("{'lat':90,'lon':1}", "'1,2'", "[1,2]", "{'geohash':'u'}"), PARTIAL_POINTS.stream())
            .toList();
    private static final List<String> DECIMALS = List.of("1.5", "1.50", "9007199254740992.0", "9007199254740993.0");
    private static final List<String> OTHER_VALUES = List.of("1", "2", "127", "32767", "null", "[1,2]", "'7'", "'x'");
    static final Map<String, List<String>> VALUES_BY_TYPE = new TreeMap<>(Map.ofEntries(
            Map.entry("text", DECIMALS),
            Map.entry("keyword", DECIMALS),
            Map.entry("byte", List.of("126", "127")),
            Map.entry("short", List.of("127", "32767")),
            Map.entry("integer", List.of("32767", "2147483647")),
            Map.entry("long", List.of("127", "9007199254740992.0", "9007199254740993.0", "9223372036854775807")),
            Map.entry("float", DECIMALS),
            Map.entry("double", DECIMALS),
            Map.entry("scaled_float", DECIMALS),
            Map.entry("date", List.of("32767", "'2024-01-02'")),
            Map.entry("boolean", List.of("true", "false")),
            Map.entry("geo_point", POINTS),
            Map.entry("rank_feature", List.of("1", "2")),
            Map.entry("knn_vector", List.of("[1,2]", "[3,4]"))));
    private static final List<String> TYPES = List.copyOf(VALUES_BY_TYPE.keySet());
    private static final List<String> TYPES_WITHOUT_IGNORE_MALFORMED =
            List.of("text", "keyword", "boolean", "rank_feature", "knn_vector");

    private final Random random;
    private final Map<String, ObjectNode> fieldsByPath = new TreeMap<>();

    UpdateGenerator(Random random) {
        this.random = random;
        LEAF_PATHS.forEach(this::redefineField);
    }

    /** Changes one field, and returns the mappings. */
    ObjectNode generateMappings() {
        if (random.nextBoolean()) {
            redefineField(pickElement(LEAF_PATHS));
        } else {
            addCopyTarget(pickElement(LEAF_PATHS));
        }
        ObjectNode mappings = (ObjectNode) parseJson(pickElement(
                List.of("{}", "{'dynamic':false}", "{'dynamic_templates':[{'all':{'mapping':{'copy_to':'t'}}}]}")));
        ObjectNode properties = mappings.putObject("properties");
        ObjectNode nestedProperties =
                properties.putObject("n").put("type", "nested").putObject("properties");
        fieldsByPath.forEach((path, field) -> {
            if (path.startsWith("n.")) {
                nestedProperties.set(path.substring(2), field);
            } else {
                properties.set(path, field);
            }
        });
        return mappings;
    }

    private void redefineField(String path) {
        if (path.equals(ADDED_FIELD) || (!path.equals(COPY_TARGET) && random.nextInt(6) == 0)) {
            fieldsByPath.remove(path);
            return;
        }
        ObjectNode field = generateField();
        fieldsByPath.put(path, field);
        if (supportsCopies(field) && random.nextInt(5) == 0) {
            field.putObject("fields").set("m", generateField());
        }
        if (random.nextInt(5) == 0) {
            addCopyTarget(path);
        }
    }

    private void addCopyTarget(String path) {
        ObjectNode field = fieldsByPath.get(path);
        if (field != null && supportsCopies(field) && !path.equals(COPY_TARGET) && !path.startsWith("n.")) {
            field.put("copy_to", COPY_TARGET);
        }
    }

    private static boolean supportsCopies(ObjectNode field) {
        return !List.of("geo_point", "knn_vector").contains(field.get("type").asString());
    }

    ObjectNode generateField() {
        String type = pickElement(TYPES);
        ObjectNode field = Json.MAPPER.createObjectNode().put("type", type);
        if (type.equals("scaled_float")) {
            field.put("scaling_factor", 10);
        } else if (type.equals("knn_vector")) {
            field.put("dimension", 2);
        }
        return TYPES_WITHOUT_IGNORE_MALFORMED.contains(type)
                ? field
                : field.put("ignore_malformed", random.nextInt(4) > 0);
    }

    String generateValue(String path) {
        ObjectNode field = fieldsByPath.get(path);
        return pickElement(
                field == null || random.nextInt(4) == 0
                        ? OTHER_VALUES
                        : VALUES_BY_TYPE.get(field.get("type").asString()));
    }

    /** Returns an object with {@code value} at {@code path}, some of whose dots are within a key. */
    String generateObject(String path, String value) {
        StringBuilder keys = new StringBuilder();
        int depth = 1;
        for (String segment : path.split("\\.", -1)) {
            if (!keys.isEmpty()) {
                boolean dotted = !keys.toString().equals("n") && random.nextBoolean();
                keys.append(dotted ? "." : "':{'");
                depth += dotted ? 0 : 1;
            }
            keys.append(segment);
        }
        return "{'" + keys + "':" + value + "}".repeat(depth);
    }

    /** Returns the body of an update that increments a number of {@code source}, or a missing field if it has none. */
    String generateIncrement(byte[] source) {
        List<List<String>> numberKeys = new ArrayList<>();
        collectNumberKeys(Json.MAPPER.readTree(source), List.of(), numberKeys);
        String field = (numberKeys.isEmpty() ? List.of("a") : pickElement(numberKeys))
                .stream().map(key -> "[\\'" + key + "\\']").collect(Collectors.joining());
        return "{'script':'ctx._source" + field + pickElement(List.of("++", "++", "--")) + "'}";
    }

    private static void collectNumberKeys(JsonNode node, List<String> keys, List<List<String>> numberKeys) {
        if (node.isNumber()) {
            numberKeys.add(keys);
        }
        node.forEachEntry((key, child) -> collectNumberKeys(
                child, Stream.concat(keys.stream(), Stream.of(key)).toList(), numberKeys));
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    static JsonNode parseJson(String json) {
        return Json.MAPPER.readTree(encodeJson(json));
    }

    static byte[] encodeJson(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }
}
