package dev.tidemark.mapping;

import dev.tidemark.core.catalog.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes where, and by which rules, one layout makes the values of a source path searchable. Equal descriptions reveal the same of a value. */
final class IndexedValues {
    /** The parameters of a field that do not affect its own indexed values. */
    private static final List<String> IGNORED_PARAMETERS = List.of("copy_to", "search_analyzer", "meta");

    /** Later indexing versions differ only in what a {@link Target} describes, or in nothing that could mask a value. */
    private static final int LAST_DISTINCT_INDEXING_VERSION = 3;

    /** A searchable field that receives a value. */
    record Target(String fieldName, int indexingVersion, JsonNode parameters, List<JsonNode> analysisDefinitions) {}

    /** A target of the unmapped values of the object {@code objectPrefix}. */
    record TemplateCopy(String objectPrefix, JsonNode templates, JsonNode dateDetection, Target target) {}

    private final Schema schema;
    private final ObjectNode mappings;
    private final int indexingVersion;
    private final List<String> dynamicPrefixes;

    IndexedValues(Layout layout) {
        schema = Schema.of(layout);
        mappings = Layouts.renderMappings(layout);
        indexingVersion = Math.min(layout.indexingVersion(), LAST_DISTINCT_INDEXING_VERSION);
        dynamicPrefixes = schema.listObjectPrefixes().stream()
                .filter(schema::appliesTemplates)
                .toList();
    }

    Schema getSchema() {
        return schema;
    }

    /** Returns the fields that take their values from the source, which multi-fields do not. */
    Stream<FieldMapping> streamSourceFields() {
        return schema.getAllFields().stream().filter(field -> {
            int dotIndex = field.getName().lastIndexOf('.');
            return dotIndex < 0 || schema.findField(field.getName().substring(0, dotIndex)) == null;
        });
    }

    /** Returns those of the field {@code name}, its multi-fields and its {@code copy_to} targets that are searchable. */
    List<Target> listTargets(String name) {
        FieldMapping field = schema.findField(name);
        return field == null || !schema.readsPath(name)
                ? List.of()
                : describeTargets(Stream.concat(Stream.of(field), field.copyTargets.stream()));
    }

    /** Returns the copies that templates may make of an unmapped path which matches {@code pattern}, and none of {@code exemptPatterns}. */
    List<TemplateCopy> listTemplateCopies(String pattern, List<String> exemptPatterns) {
        DynamicTemplates templates = schema.findCopyingTemplates();
        List<TemplateCopy> copies = new ArrayList<>();
        for (String prefix : dynamicPrefixes) {
            if (templates == null
                    || !maySelectUnmappedPath(pattern, prefix)
                    || MappingChanges.selectsPath(exemptPatterns, prefix + "*")) {
                continue;
            }
            for (Target target : describeTargets(templates.streamPossibleTargets(pattern, prefix, exemptPatterns))) {
                copies.add(new TemplateCopy(
                        prefix, mappings.path("dynamic_templates"), mappings.path("date_detection"), target));
            }
        }
        return copies;
    }

    /** Returns whether {@code pattern} may match a path whose first unmapped name follows {@code objectPrefix}. */
    private boolean maySelectUnmappedPath(String pattern, String objectPrefix) {
        int wildcardIndex = pattern.indexOf('*');
        String literal = wildcardIndex < 0 ? pattern + "." : pattern.substring(0, wildcardIndex);
        if (!literal.startsWith(objectPrefix)) {
            return wildcardIndex >= 0 && objectPrefix.startsWith(literal);
        }
        int nameEnd = literal.indexOf('.', objectPrefix.length());
        return nameEnd < 0 ? wildcardIndex >= 0 : schema.appliesTemplates(literal.substring(0, nameEnd));
    }

    private List<Target> describeTargets(Stream<FieldMapping> fields) {
        return fields.filter(FieldMapping::isSearchable)
                .distinct()
                .map(field -> new Target(
                        field.getName(),
                        indexingVersion,
                        findIndexingParameters(field),
                        field.listAnalysisDefinitions()))
                .toList();
    }

    private JsonNode findIndexingParameters(FieldMapping field) {
        // A nested object takes any definition, so the field's may not be found.
        return MappingChanges.findParameters(mappings, field.getName()) instanceof ObjectNode parameters
                ? parameters.without(IGNORED_PARAMETERS)
                : mappings;
    }
}
