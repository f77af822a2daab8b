package dev.tidemark.core.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * The {@code dynamic_templates} of a mapping. They add no field, because a generation's mapping is fixed. Their {@code copy_to} does
 * apply, or a search of its target would miss values.
 */
final class DynamicTemplates {
    private static final DateFormat DETECTED_DATES =
            DateFormat.parseFormat("strict_date_optional_time||yyyy/MM/dd HH:mm:ss||yyyy/MM/dd");
    private static final Pattern YEAR = Pattern.compile("-?\\d+");

    private final List<Template> templates = new ArrayList<>();
    private final boolean detectsDates;

    private record Template(
            Predicate<String> nameFilter,
            Predicate<String> pathFilter,
            String valueType,
            List<FieldMapping> copyTargets) {}

    DynamicTemplates(JsonObjectReader mappings, Function<String, List<FieldMapping>> targetResolver) {
        detectsDates = mappings.getBoolean("date_detection", true);
        for (JsonNode element : mappings.listNodes("dynamic_templates")) {
            String name = new JsonObjectReader(element, "dynamic_templates", MappingParser.ERROR_TYPE)
                    .getOnlyUnreadKey("template name");
            JsonObjectReader reader = new JsonObjectReader(element.get(name), name, MappingParser.ERROR_TYPE);
            templates.add(new Template(
                    parseFilter(reader, "match", "unmatch"),
                    parseFilter(reader, "path_match", "path_unmatch"),
                    reader.getChoice(
                            "match_mapping_type", "*", "string", "long", "double", "boolean", "date", "binary"),
                    new JsonObjectReader(reader.getNode("mapping"), name + ".mapping", MappingParser.ERROR_TYPE)
                            .listStrings("copy_to").stream()
                                    .map(targetResolver)
                                    .flatMap(List::stream)
                                    .toList()));
            reader.getChoice("match_pattern", "simple");
            reader.rejectUnreadKeys();
        }
    }

    private static Predicate<String> parseFilter(JsonObjectReader template, String includeKey, String excludeKey) {
        String include = template.getString(includeKey, "*");
        String exclude = template.findString(excludeKey);
        return text -> Wildcards.matchesWildcard(include, text)
                && (exclude == null || !Wildcards.matchesWildcard(exclude, text));
    }

    /** Returns the targets of each template that has any. */
    List<List<FieldMapping>> listTargetGroups() {
        return templates.stream()
                .map(Template::copyTargets)
                .filter(targets -> !targets.isEmpty())
                .toList();
    }

    /** Returns the fields that receive the scalar {@code text} of the unmapped field {@code path}. */
    List<FieldMapping> listCopyTargets(String path, JsonToken token, String text) {
        String name = path.substring(path.lastIndexOf('.') + 1);
        String valueType = switch (token) {
            case VALUE_NUMBER_INT -> "long";
            case VALUE_NUMBER_FLOAT -> "double";
            case VALUE_TRUE, VALUE_FALSE -> "boolean";
            default ->
                detectsDates && !YEAR.matcher(text).matches() && DETECTED_DATES.acceptsText(text) ? "date" : "string";
        };
        for (Template template : templates) {
            if ((template.valueType().equals("*") || template.valueType().equals(valueType))
                    && template.nameFilter().test(name)
                    && template.pathFilter().test(path)) {
                return template.copyTargets();
            }
        }
        return List.of();
    }
}
