package dev.tidemark.cli.restspec;

import dev.tidemark.core.Json;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adapts the indexes of one test. It adds the fields that OpenSearch's dynamic mapping would add for the test's
 * documents. It omits {@code number_of_routing_shards} and top-level fields of unsupported types, so that a setup
 * shared by many tests fails only those that use such a field.
 */
final class IndexDefinitions {
    private static final Set<String> SUPPORTED_TYPES =
            Set.of("text", "keyword", "long", "integer", "double", "float", "boolean", "date", "geo_point", "object");

    private final Set<String> omissions = new TreeSet<>();
    private final Map<String, ObjectNode> mappingsByIndex = new HashMap<>();

    /** Adds the documents of a call. */
    void addCall(String api, JsonNode arguments) {
        String index =
                arguments.path("index").isValueNode() ? arguments.get("index").asString() : "";
        switch (api) {
            case "index", "create", "update", "delete" -> addWrite(api, index, parseLeniently(arguments.path("body")));
            case "bulk" -> {
                Iterator<JsonNode> lines = listLines(arguments.path("body")).iterator();
                while (lines.hasNext()) {
                    lines.next()
                            .forEachEntry((action, metadata) -> addWrite(
                                    action,
                                    metadata.path("_index").asString(index),
                                    action.equals("delete") || !lines.hasNext() ? metadata.path("") : lines.next()));
                }
            }
            default -> {}
        }
    }

    List<String> listIndexes() {
        return mappingsByIndex.keySet().stream()
                .filter(name -> !name.isEmpty())
                .sorted()
                .toList();
    }

    void omitUnsupportedParts(String index, JsonNode createBody) {
        for (String path : List.of("/settings", "/settings/index")) {
            if (createBody.at(path) instanceof ObjectNode settings) {
                settings.remove(List.of("number_of_routing_shards", "index.number_of_routing_shards"));
            }
        }
        if (createBody.at("/mappings/properties") instanceof ObjectNode fields) {
            for (String name : List.copyOf(fields.propertyNames())) {
                String type = fields.get(name).path("type").asString("object");
                if (!SUPPORTED_TYPES.contains(type)) {
                    omissions.add(name + ": " + type);
                    fields.remove(name);
                    if (mappingsByIndex.containsKey(index)) {
                        mappingsByIndex
                                .get(index)
                                .withObjectProperty("properties")
                                .remove(name);
                    }
                }
            }
        }
    }

    String describeOmissions() {
        return omissions.isEmpty() ? "" : "; the runner omitted the fields " + omissions;
    }

    /** Adds the dynamic fields of {@code index} that the body of a create request does not define. */
    void completeCreateBody(String index, ObjectNode body) {
        ObjectNode mappings = mappingsByIndex.get(index);
        if (mappings != null && !mappings.isEmpty()) {
            mergeFields(body.withObjectProperty("mappings"), mappings);
        }
    }

    private static void mergeFields(ObjectNode target, JsonNode dynamic) {
        if (!target.path("type").asString("object").equals("object") || target.has("dynamic")) {
            return;
        }
        dynamic.path("properties").forEachEntry((name, field) -> {
            ObjectNode properties = target.withObjectProperty("properties");
            if (properties.get(name) instanceof ObjectNode existing) {
                mergeFields(existing, field);
            } else if (properties.propertyNames().stream().noneMatch(other -> other.startsWith(name + "."))) {
                properties.set(name, field.deepCopy());
            }
        });
    }

    private void addWrite(String action, String index, JsonNode body) {
        ObjectNode mappings = mappingsByIndex.computeIfAbsent(index, _ -> Json.MAPPER.createObjectNode());
        for (JsonNode source :
                action.equals("update") ? List.of(body.path("doc"), body.path("upsert")) : List.of(body)) {
            source.forEachEntry((name, value) -> addField(mappings, name, value));
        }
    }

    private static void addField(ObjectNode parent, String name, JsonNode value) {
        if (value.isArray()) {
            value.forEach(element -> addField(parent, name, element));
        } else if (value.isObject()) {
            ObjectNode object = parent.withObjectProperty("properties").withObjectProperty(name);
            value.forEachEntry((childName, child) -> addField(object, childName, child));
        } else if (!value.isNull() && !name.startsWith("_")) {
            parent.withObjectProperty("properties").putIfAbsent(name, Json.MAPPER.readTree(inferMapping(value)));
        }
    }

    private static String inferMapping(JsonNode value) {
        if (value.isString() && !value.asString().matches("\\d{4}-\\d\\d-\\d\\d(T.*)?")) {
            return "{\"type\": \"text\", \"fields\": {\"keyword\": {\"type\": \"keyword\", \"ignore_above\": 256}}}";
        }
        String type = switch (value.getNodeType()) {
            case BOOLEAN -> "boolean";
            case NUMBER -> value.isIntegralNumber() ? "long" : "float";
            default -> "date";
        };
        return "{\"type\": \"" + type + "\"}";
    }

    private static List<JsonNode> listLines(JsonNode body) {
        Stream<JsonNode> lines = body.isArray()
                ? body.valueStream()
                : body.asString("").lines().filter(line -> !line.isBlank()).map(Json.MAPPER::valueToTree);
        return lines.map(IndexDefinitions::parseLeniently).toList();
    }

    /** A test can give JSON as a string, and that can be malformed on purpose. */
    private static JsonNode parseLeniently(JsonNode value) {
        try {
            return value.isString() ? Json.MAPPER.readTree(value.asString()) : value;
        } catch (JacksonException e) {
            return value;
        }
    }
}
