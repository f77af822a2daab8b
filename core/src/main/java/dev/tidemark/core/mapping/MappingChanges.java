package dev.tidemark.core.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Layout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the differences between two mappings. A breaking one makes an unchanged query match other documents. */
public final class MappingChanges {
    private MappingChanges() {}

    /** Returns, by field name, the breaking changes, the added fields, and those with other parameters. */
    public static Map<String, String> findChanges(Layout previous, Layout next) {
        Map<String, String> changes = findBreakingChanges(Schema.of(previous), Schema.of(next));
        JsonNode previousMappings = Json.MAPPER.readTree(previous.mappingsJson());
        JsonNode nextMappings = Json.MAPPER.readTree(next.mappingsJson());
        for (FieldMapping field : Schema.of(next).getFields()) {
            JsonNode before = findParameters(previousMappings, field.getName());
            JsonNode after = findParameters(nextMappings, field.getName());
            if (!after.equals(before)) {
                changes.putIfAbsent(
                        field.getName(),
                        before.isMissingNode() ? "is added as " + after : "changes from " + before + " to " + after);
            }
        }
        return changes;
    }

    /** Returns the mappings of {@code layout} with the fields and templates of {@code additions}. Throws if that would change a field. */
    public static ObjectNode addMappings(Layout layout, JsonNode additions, int maxDepth) {
        ObjectNode mappings = Layouts.renderMappings(layout);
        mergeDefinition("", mappings, MappingParser.normalizeMappings(additions, maxDepth));
        return mappings;
    }

    private static void mergeDefinition(String path, ObjectNode existing, ObjectNode added) {
        List<String> changeableKeys = List.of("properties", "fields", "dynamic");
        ObjectNode before = Json.MAPPER
                .createObjectNode()
                .put("type", "object")
                .setAll(existing)
                .without(changeableKeys);
        ObjectNode after = Json.MAPPER
                .createObjectNode()
                .put("type", "object")
                .setAll(added)
                .without(changeableKeys);
        if (!path.isEmpty() && !before.equals(after)) {
            throw ApiException.illegalArgument("field [" + path + "] changes from " + before + " to " + after
                    + " only by a rebuild: POST /{index}/_rebuild");
        }
        JsonObjectReader reader = new JsonObjectReader(added, "mappings", MappingParser.ERROR_TYPE);
        added.forEachEntry((key, value) -> {
            switch (key) {
                case "properties", "fields" ->
                    reader.listProperties(key).forEach(child -> {
                        if (existing.path(key).get(child.getKey()) instanceof ObjectNode known
                                && child.getValue() instanceof ObjectNode definition) {
                            mergeDefinition(
                                    path.isEmpty() ? child.getKey() : path + "." + child.getKey(), known, definition);
                        } else {
                            existing.withObjectProperty(key).set(child.getKey(), child.getValue());
                        }
                    });
                case "dynamic_templates" -> {
                    Map<List<String>, JsonNode> templatesByName = new LinkedHashMap<>();
                    Stream.concat(existing.path(key).valueStream(), reader.listNodes(key).stream())
                            .forEach(template -> templatesByName.put(List.copyOf(template.propertyNames()), template));
                    existing.putArray(key).addAll(templatesByName.values());
                }
                default -> {
                    if (path.isEmpty() || key.equals("dynamic")) {
                        existing.set(key, value);
                    }
                }
            }
        });
    }

    /** Returns the definition of a field or multi-field without its own multi-fields, or a missing node. */
    private static JsonNode findParameters(JsonNode mappings, String fieldName) {
        JsonNode definition = mappings;
        for (String name : fieldName.split("\\.", -1)) {
            definition = definition
                    .path(definition.has("fields") ? "fields" : "properties")
                    .path(name);
        }
        return definition instanceof ObjectNode object ? object.deepCopy().without("fields") : definition;
    }

    /** Returns, by field name, how {@code next} drops or retypes the values that {@code previous} indexes. */
    public static Map<String, String> findBreakingChanges(Schema previous, Schema next) {
        Map<String, String> changes = new TreeMap<>();
        for (FieldMapping field : previous.getFields()) {
            String name = field.getName();
            if (!(next.findMapping(name) instanceof FieldMapping nextField)) {
                changes.put(name, "is dropped");
                continue;
            }
            if (!nextField.getTypeName().equals(field.getTypeName())) {
                changes.put(name, "changes from " + field.getTypeName() + " to " + nextField.getTypeName());
            } else if (isSearchable(field) && !isSearchable(nextField)) {
                changes.put(name, "is no longer indexed");
            }
            for (FieldMapping target : field.copyTargets) {
                if (!nextField.copyTargets.contains(next.findMapping(target.getName()))) {
                    changes.putIfAbsent(target.getName(), "no longer receives the values of [" + name + "]");
                }
            }
        }
        for (FieldMapping target :
                previous.listTemplateTargets().stream().flatMap(List::stream).toList()) {
            if (next.listTemplateTargets().stream()
                    .flatMap(List::stream)
                    .noneMatch(field -> field.getName().equals(target.getName()))) {
                changes.putIfAbsent(target.getName(), "no longer receives the values of [dynamic_templates]");
            }
        }
        return changes;
    }

    private static boolean isSearchable(FieldMapping field) {
        return field.isIndexed() || field.hasDocValues();
    }
}
