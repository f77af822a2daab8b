package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** The {@code copy_to} targets of dynamic templates that miss the unmapped values of a {@code nested} object, so that no search may read them. Immutable. */
final class SkippedCopies {
    /** The first indexing version whose templates copy the values of the first level of {@code nested}. */
    static final int MIN_COPYING_VERSION = 5;

    private final DynamicTemplates templates;
    private final int indexingVersion;
    private final Map<String, String> reasonsByTarget = new TreeMap<>();

    /** {@code mappings} is valid and normalized. */
    SkippedCopies(JsonNode mappings, DynamicTemplates templates, int indexingVersion) {
        this.templates = templates;
        this.indexingVersion = indexingVersion;
        if (!templates.listTargetGroups().isEmpty()) {
            visitObject("", mappings, true, 0);
        }
    }

    private void visitObject(String prefix, JsonNode definition, boolean inheritsDynamic, int outerNestedCount) {
        JsonObjectReader reader = new JsonObjectReader(definition, prefix, MappingParser.ERROR_TYPE);
        String type = definition.path("type").asString("object");
        if (!(type.equals("object") || type.equals("nested"))
                || definition.path("enabled").asString("").equals("false")) {
            return;
        }
        String dynamicText = definition.path("dynamic").asString(Boolean.toString(inheritsDynamic));
        boolean dynamic = !dynamicText.equals("false") && !dynamicText.equals("strict");
        int nestedCount = outerNestedCount + (type.equals("nested") ? 1 : 0);
        if (dynamic && nestedCount > (indexingVersion >= MIN_COPYING_VERSION ? 1 : 0)) {
            String reason = "[dynamic_templates] do not copy the unmapped values of [" + prefix + "*] to it, because "
                    + (nestedCount > 1
                            ? "only one level of [nested] is supported; set [dynamic] of that object to strict or false"
                            : "an earlier release began this generation; once every node is upgraded, rebuild it: POST /{index}/_rebuild");
            templates.listPossibleTargetsBelow(prefix).forEach(target -> reasonsByTarget.put(target.getName(), reason));
        }
        reader.listProperties("properties")
                .forEach(property ->
                        visitObject(prefix + property.getKey() + ".", property.getValue(), dynamic, nestedCount));
    }

    /** Throws status 400 if the field {@code name} may miss values. */
    void checkField(String name) {
        String reason = reasonsByTarget.get(name);
        if (reason != null) {
            throw Schema.createQueryError("field [" + name + "] is incomplete: " + reason);
        }
    }

    /** Throws status 400 if {@code pattern} selects a field that may miss values. */
    void checkPattern(String pattern) {
        if (!reasonsByTarget.isEmpty()) {
            reasonsByTarget.keySet().stream()
                    .filter(Wildcards.compilePattern(pattern)::matchesText)
                    .forEach(this::checkField);
        }
    }
}
