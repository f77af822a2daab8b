package dev.tidemark.mapping;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The Lucene fields in which some document may differ between two layouts, if the first has indexed it without an error. Each list
 * below names what is known to be harmless, so that a parameter or setting that is added later counts as a change. Immutable.
 */
public final class AffectedFields {
    public static final AffectedFields ALL = new AffectedFields(null, true);

    /** Each field's signature has its part of {@code analysis}. {@code sort} changes only the order of the documents. */
    private static final List<String> KNOWN_SETTINGS = List.of(
            "number_of_shards",
            "number_of_replicas",
            "allow_recreate",
            "skip_writes_to_deleted",
            "deleted_retention",
            "search",
            "codec",
            "analysis",
            "sort");

    private static final List<String> IGNORED_ROOT_PARAMETERS = List.of("_meta", "_source");

    /** The structure covers these. */
    private static final List<String> STRUCTURAL_ROOT_PARAMETERS =
            List.of("properties", "dynamic", "dynamic_templates", "date_detection");

    /** {@code copy_to} is in the signatures of its targets. */
    private static final List<String> IGNORED_FIELD_PARAMETERS =
            List.of("copy_to", "search_analyzer", "meta", "eager_global_ordinals", "term_vector", "store");

    /**
     * All that decides the values of one field.
     *
     * @param origins the paths of a source whose values it receives, once for each copy
     * @param structure null unless a dynamic template copies to the field
     */
    private record Signature(
            JsonNode parameters,
            List<JsonNode> analysis,
            List<String> origins,
            @Nullable JsonNode structure) {}

    /** Null for all fields. */
    private final @Nullable Set<String> names;

    private final boolean requiresParsing;

    private AffectedFields(@Nullable Set<String> names, boolean requiresParsing) {
        this.names = names;
        this.requiresParsing = requiresParsing;
    }

    /** Returns exactly the Lucene fields {@code names}. */
    public static AffectedFields fromNames(Collection<String> names) {
        return new AffectedFields(Set.copyOf(names), true);
    }

    public static AffectedFields compareLayouts(Layout previousLayout, Layout nextLayout) {
        if (!listOtherParameters(previousLayout).equals(listOtherParameters(nextLayout))) {
            return ALL;
        }
        Schema previous = Schema.of(previousLayout);
        Schema next = Schema.of(nextLayout);
        Set<String> names = new HashSet<>();
        Map<String, Signature> previousSignatures = createSignatures(previousLayout);
        Map<String, Signature> nextSignatures = createSignatures(nextLayout);
        for (Schema schema : List.of(previous, next)) {
            for (FieldMapping field : schema.getFields()) {
                Signature signature = previousSignatures.get(field.getName());
                if (signature == null || !signature.equals(nextSignatures.get(field.getName()))) {
                    names.add(field.getName());
                    if (field.hasExistsMarker()) {
                        names.add(FieldMapping.FIELD_NAMES_FIELD);
                    }
                }
            }
        }
        if (!describeNestedFields(previousLayout).equals(describeNestedFields(nextLayout))) {
            addNestedFields(previous, names);
            addNestedFields(next, names);
        }
        // The structure decides the unmapped paths, and which documents violate [dynamic: strict].
        if (!describeStructure(previousLayout).equals(describeStructure(nextLayout))) {
            names.add(FieldMapping.FIELD_NAMES_FIELD);
        }
        return new AffectedFields(
                Set.copyOf(names),
                names.contains(FieldMapping.FIELD_NAMES_FIELD)
                        || names.stream().anyMatch(name -> next.findField(name) != null));
    }

    public boolean containsAll() {
        return names == null;
    }

    /** The fields of {@link StoredDocuments} are never affected. */
    public boolean containsField(String name) {
        return names == null ? !StoredDocuments.isStoredField(name) : names.contains(name);
    }

    /** Returns false if the affected fields are only dropped, and no document can violate the next layout. */
    public boolean requiresParsing() {
        return requiresParsing;
    }

    /** Returns the fields of {@code schema} whose values a parser must read to yield the affected fields, or null for all. */
    @Nullable
    Set<FieldMapping> findParsedFields(Schema schema) {
        if (containsField(FieldMapping.FIELD_NAMES_FIELD)) {
            return null;
        }
        Set<FieldMapping> parsedFields = new HashSet<>();
        for (FieldMapping field : schema.getAllFields()) {
            if (containsField(field.getName())
                    || field.copyTargets.stream().anyMatch(target -> containsField(target.getName()))) {
                parsedFields.add(field);
            }
        }
        return parsedFields;
    }

    @Override
    public String toString() {
        return names == null ? "all fields" : new TreeSet<>(names).toString();
    }

    private static List<Object> listOtherParameters(Layout layout) {
        return List.of(
                layout.indexingVersion(),
                Layouts.parseObject(layout.settingsJson()).without(KNOWN_SETTINGS),
                Layouts.renderMappings(layout).without(IGNORED_ROOT_PARAMETERS).without(STRUCTURAL_ROOT_PARAMETERS));
    }

    private static Map<String, Signature> createSignatures(Layout layout) {
        Schema schema = Schema.of(layout);
        Set<FieldMapping> multiFields = new HashSet<>();
        schema.getFields().forEach(field -> multiFields.addAll(field.multiFields));
        Map<FieldMapping, List<String>> origins = new HashMap<>();
        for (FieldMapping field : schema.getFields()) {
            if (!multiFields.contains(field) && schema.readsPath(field.getName())) {
                origins.computeIfAbsent(field, _ -> new ArrayList<>()).add(field.getName());
                field.copyTargets.forEach(target ->
                        origins.computeIfAbsent(target, _ -> new ArrayList<>()).add(field.getName()));
            }
        }
        Set<FieldMapping> templateTargets = new HashSet<>();
        schema.listTemplateTargets().forEach(templateTargets::addAll);
        JsonNode mappings = Layouts.renderMappings(layout);
        JsonNode structure = describeStructure(layout);
        Map<String, Signature> signatures = new HashMap<>();
        for (FieldMapping field : schema.getFields()) {
            signatures.put(
                    field.getName(),
                    new Signature(
                            ((ObjectNode) MappingChanges.findParameters(mappings, field.getName()))
                                    .without(IGNORED_FIELD_PARAMETERS),
                            field.listAnalysisDefinitions(),
                            origins.getOrDefault(field, List.of()),
                            templateTargets.contains(field) ? structure : null));
        }
        return signatures;
    }

    /** All {@code nested} fields share the terms that count their objects, so they change together. */
    private static List<Object> describeNestedFields(Layout layout) {
        Schema schema = Schema.of(layout);
        JsonNode mappings = Layouts.renderMappings(layout);
        List<Object> description = new ArrayList<>();
        for (NestedMapping nested : schema.getNestedMappings()) {
            // An object with an unmapped value is marked, unless an inherited [dynamic] omits that value.
            description.add(List.of(
                    nested.getPath(),
                    schema.readsPath(nested.getPath()),
                    nested.getContent().dynamic(),
                    MappingChanges.findParameters(mappings, nested.getPath())));
            nested.getFields()
                    .forEach(field -> description.add(List.of(field.getName(), field.listAnalysisDefinitions())));
        }
        return description;
    }

    private static void addNestedFields(Schema schema, Set<String> names) {
        for (NestedMapping nested : schema.getNestedMappings()) {
            names.addAll(List.of(nested.getPath(), NestedMapping.COUNTS_FIELD, FieldMapping.FIELD_NAMES_FIELD));
            nested.getFields().forEach(field -> names.add(field.getName()));
        }
    }

    /** Returns the mappings without the definitions of the leaf fields outside {@code nested} objects. */
    private static JsonNode describeStructure(Layout layout) {
        return removeLeafDefinitions(Layouts.renderMappings(layout).without(IGNORED_ROOT_PARAMETERS));
    }

    private static JsonNode removeLeafDefinitions(JsonNode definition) {
        return switch (definition.path("type").asString("object")) {
            case "nested" -> definition;
            case "object" -> {
                definition
                        .path("properties")
                        .properties()
                        .forEach(property -> property.setValue(removeLeafDefinitions(property.getValue())));
                yield definition;
            }
            default -> Json.MAPPER.stringNode("leaf");
        };
    }
}
