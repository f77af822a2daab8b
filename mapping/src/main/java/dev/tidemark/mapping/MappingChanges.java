package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.catalog.Layout;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the differences between two mappings. A breaking one makes an unchanged query match other documents, or return hidden fields. */
public final class MappingChanges {
    private MappingChanges() {}

    /** Returns, by field name, the breaking changes, the added fields, and those with other parameters. */
    public static Map<String, String> findChanges(Layout previous, Layout next) {
        Map<String, String> changes = findBreakingChanges(previous, next);
        JsonNode previousMappings = Json.MAPPER.readTree(previous.mappingsJson());
        JsonNode nextMappings = Json.MAPPER.readTree(next.mappingsJson());
        for (FieldMapping field : Schema.of(next).getAllFields()) {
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

    /** Returns whether {@code previous} has {@code dynamic: strict}, and {@code next} differs from it only as {@link #addMappings} allows. */
    public static boolean extendsStrictMappings(Layout previous, Layout next) {
        if (!previous.settingsJson().equals(next.settingsJson())
                || previous.mappingsJson().equals(next.mappingsJson())
                || !hasStrictObject(previous)) {
            return false;
        }
        try {
            return addMappings(previous, Layouts.renderMappings(next), Integer.MAX_VALUE)
                    .equals(Layouts.renderMappings(next));
        } catch (ApiException _) {
            return false;
        }
    }

    public static boolean hasStrictObject(Layout layout) {
        return Layouts.renderMappings(layout).findValues("dynamic").contains(Json.MAPPER.stringNode("strict"));
    }

    private static void mergeDefinition(String path, ObjectNode existing, ObjectNode added) {
        if (!path.isEmpty() && added.has("search_analyzer")) {
            existing.set("search_analyzer", added.get("search_analyzer"));
        }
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
            throw createChangeError("field [" + path + "]", before, after);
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
                case "_source" ->
                    reader.listProperties(key).forEach(parameter -> {
                        JsonNode known =
                                existing.withObjectProperty(key).putIfAbsent(parameter.getKey(), parameter.getValue());
                        if (known != null && !known.equals(parameter.getValue())) {
                            throw createChangeError(
                                    "[_source." + parameter.getKey() + "]", known, parameter.getValue());
                        }
                    });
                default -> {
                    if (path.isEmpty() || key.equals("dynamic")) {
                        existing.set(key, value);
                    }
                }
            }
        });
    }

    private static ApiException createChangeError(String subject, JsonNode before, JsonNode after) {
        return ApiException.illegalArgument(
                subject + " changes from " + before + " to " + after + " only by a rebuild: POST /{index}/_rebuild");
    }

    /** Returns the definition of a field or multi-field without its own multi-fields, or a missing node. */
    static JsonNode findParameters(JsonNode mappings, String fieldName) {
        JsonNode definition = mappings;
        for (String name : fieldName.split("\\.", -1)) {
            definition = definition
                    .path(definition.has("fields") ? "fields" : "properties")
                    .path(name);
        }
        return definition instanceof ObjectNode object ? object.deepCopy().without("fields") : definition;
    }

    /** Returns, by field name, how {@code nextLayout} drops or retypes the values that {@code previousLayout} indexes, or exposes those that it hides. */
    public static Map<String, String> findBreakingChanges(Layout previousLayout, Layout nextLayout) {
        Schema previous = Schema.of(previousLayout);
        Schema next = Schema.of(nextLayout);
        Map<String, String> changes = new TreeMap<>();
        for (FieldMapping field : previous.getAllFields()) {
            String name = field.getName();
            FieldMapping nextField = next.findField(name);
            if (nextField == null) {
                changes.put(name, "is dropped");
                continue;
            }
            if (!findNestedPath(previous, name).equals(findNestedPath(next, name))) {
                changes.put(name, "moves into or out of a [nested] object");
            } else if (!nextField.getTypeName().equals(field.getTypeName())) {
                changes.put(name, "changes from " + field.getTypeName() + " to " + nextField.getTypeName());
            } else if (isSearchable(previous, field)
                    && (!isSearchable(next, nextField) || (field.isIndexed() && !nextField.isIndexed()))) {
                changes.put(name, "is no longer indexed");
            } else if (isSearchable(previous, field)) {
                String parameter = nextField.findNarrowedParameter(field);
                if (parameter != null) {
                    changes.put(name, "may lose values by its new [" + parameter + "]");
                }
            }
        }
        for (FieldMapping field : previous.getFields()) {
            // The confirmation of a dropped field covers its copies.
            if (previous.readsPath(field.getName())
                    && next.findMapping(field.getName()) instanceof FieldMapping nextField) {
                addLostCopies(nextField, field.copyTargets, next, changes);
            }
        }
        DynamicTemplates templates = previous.findCopyingTemplates();
        if (templates != null) {
            addLostTemplateCopies(templates, previous, next, changes);
        }
        List<String> exposedFields = HiddenFields.listNewExposures(previousLayout, nextLayout);
        if (!exposedFields.isEmpty()) {
            changes.put(StoredDocuments.SOURCE_FIELD, "exposes the hidden fields " + exposedFields);
        }
        return changes;
    }

    private static Optional<String> findNestedPath(Schema schema, String fieldName) {
        return Optional.ofNullable(schema.findEnclosingNested(fieldName)).map(NestedMapping::getPath);
    }

    /** Returns the patterns of fields that the {@code _source} filter of {@code previous} hides, and that of {@code next} may not. */
    public static List<String> listExposedPatterns(Schema previous, Schema next) {
        List<String> exposedPatterns = listUncoveredPatterns(previous.getSourceExcludes(), next.getSourceExcludes());
        if (exposedPatterns.isEmpty() && !previous.getSourceIncludes().isEmpty()) {
            exposedPatterns = listUncoveredPatterns(
                    next.getSourceIncludes().isEmpty() ? List.of("*") : next.getSourceIncludes(),
                    previous.getSourceIncludes());
        }
        return exposedPatterns;
    }

    /** Returns those of {@code patterns} that may select a path which {@code others} do not. */
    private static List<String> listUncoveredPatterns(List<String> patterns, List<String> others) {
        Set<String> otherPatterns = new HashSet<>(others);
        return patterns.stream()
                .filter(pattern -> !otherPatterns.contains(pattern) && !selectsPath(others, pattern))
                .toList();
    }

    /** Returns whether one of the {@code _source} {@code patterns} matches {@code path} or an ancestor of it. */
    static boolean selectsPath(List<String> patterns, String path) {
        return patterns.stream()
                .anyMatch(pattern ->
                        Wildcards.matchesWildcard(pattern, path) || Wildcards.matchesWildcard(pattern + ".*", path));
    }

    /** A template stops copying a value if it changes, if the value gets a mapping, or if its object is no longer dynamic. */
    private static void addLostTemplateCopies(
            DynamicTemplates templates, Schema previous, Schema next, Map<String, String> changes) {
        templates
                .listLostTargets(next.findCopyingTemplates())
                .forEach(target -> changes.putIfAbsent(target, describeLostCopy("dynamic_templates")));
        for (FieldMapping field : next.getAllFields()) {
            String name = field.getName();
            String parentPath = name.substring(0, Math.max(0, name.lastIndexOf('.')));
            if (previous.appliesTemplates(name) && next.findField(parentPath) == null) {
                addLostCopies(field, templates.listPossibleTargets(field), next, changes);
            }
        }
        Set<String> prefixes = new TreeSet<>(previous.listObjectPrefixes());
        prefixes.addAll(next.listObjectPrefixes());
        for (String prefix : prefixes) {
            // Under strict, a document with such a value fails the rebuild.
            if (previous.appliesTemplates(prefix) && !next.appliesTemplates(prefix) && !next.forbidsPath(prefix)) {
                templates
                        .listPossibleTargetsBelow(prefix)
                        .forEach(target -> changes.putIfAbsent(
                                target.getName(), describeLostCopy(prefix + "*") + " from [dynamic_templates]"));
            }
        }
    }

    private static void addLostCopies(
            FieldMapping nextField, List<FieldMapping> previousTargets, Schema next, Map<String, String> changes) {
        Set<Mapping> nextTargets =
                next.readsPath(nextField.getName()) ? new HashSet<>(nextField.copyTargets) : new HashSet<>();
        for (FieldMapping target : previousTargets) {
            if (!nextTargets.contains(next.findMapping(target.getName()))) {
                changes.putIfAbsent(target.getName(), describeLostCopy(nextField.getName()));
            }
        }
    }

    private static String describeLostCopy(String origin) {
        return "no longer receives the values of [" + origin + "]";
    }

    private static boolean isSearchable(Schema schema, FieldMapping field) {
        return field.isSearchable() && schema.readsPath(field.getName());
    }
}
