package dev.tidemark.core.mapping;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import java.util.Map;
import java.util.TreeMap;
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
        return changes;
    }

    private static boolean isSearchable(FieldMapping field) {
        return field.isIndexed() || field.hasDocValues();
    }
}
