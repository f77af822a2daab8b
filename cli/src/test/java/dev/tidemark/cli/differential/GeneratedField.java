package dev.tidemark.cli.differential;

import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * A leaf of a generated mapping.
 *
 * @param sourceName the field whose values this one indexes: the parent of a multi-field, otherwise {@code name}
 */
record GeneratedField(String name, String sourceName, ObjectNode definition) {
    static final List<String> INTEGER_TYPES = List.of("long", "integer", "short", "byte");

    String getType() {
        return definition.required("type").asString();
    }

    boolean hasType(String... types) {
        return List.of(types).contains(getType());
    }

    boolean isInteger() {
        return INTEGER_TYPES.contains(getType());
    }

    boolean isNumber() {
        return isInteger() || hasType("double", "float");
    }

    boolean hasExtremeValues() {
        return definition.path("meta").has(MappingGenerator.EXTREME_VALUES);
    }

    boolean isMultiField() {
        return !name.equals(sourceName);
    }

    boolean isIndexed() {
        return definition.path("index").asBoolean(true);
    }

    boolean hasDocValues() {
        return !hasType("text") && definition.path("doc_values").asBoolean(true);
    }

    boolean hasPositions() {
        return hasType("text") && !definition.path("index_options").asString("").matches("docs|freqs");
    }

    boolean isSearchable() {
        return isIndexed() || hasDocValues();
    }

    String getDateFormat() {
        return definition.path("format").asString("strict_date_optional_time||epoch_millis");
    }
}
