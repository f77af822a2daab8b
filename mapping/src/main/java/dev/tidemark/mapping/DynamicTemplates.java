package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.Wildcards.CompiledPattern;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * The {@code dynamic_templates} of a mapping. They add no field, because a generation's mapping is fixed. Their {@code copy_to} does
 * apply, or a search of its target would miss values.
 */
public final class DynamicTemplates {
    private static final DateFormat DETECTED_DATES =
            DateFormat.parseFormat("strict_date_optional_time||yyyy/MM/dd HH:mm:ss||yyyy/MM/dd");
    private static final Pattern YEAR = Pattern.compile("-?\\d+");

    private final List<Template> templates = new ArrayList<>();
    private final boolean detectsDates;

    private record Filter(CompiledPattern include, @Nullable CompiledPattern exclude) {
        boolean matchesText(String text) {
            return include.matchesText(text) && (exclude == null || !exclude.matchesText(text));
        }
    }

    private record Condition(Filter nameFilter, Filter pathFilter, String valueType) {
        boolean matchesType(String type) {
            return valueType.equals("*") || type.equals("*") || valueType.equals(type);
        }

        boolean dependsOnlyOnPathMatch() {
            return valueType.equals("*")
                    && nameFilter.equals(new Filter(Wildcards.compilePattern("*"), null))
                    && pathFilter.exclude() == null;
        }
    }

    private record Template(Condition condition, List<String> copyTo, List<FieldMapping> copyTargets) {
        Set<String> collectTargetNames() {
            return copyTargets.stream().map(FieldMapping::getName).collect(Collectors.toCollection(HashSet::new));
        }
    }

    DynamicTemplates(JsonObjectReader mappings, Function<String, List<FieldMapping>> targetResolver) {
        detectsDates = mappings.getBoolean("date_detection", true);
        for (JsonNode element : mappings.listNodes("dynamic_templates")) {
            String name = new JsonObjectReader(element, "dynamic_templates", MappingParser.ERROR_TYPE)
                    .getOnlyUnreadKey("template name");
            JsonObjectReader reader = new JsonObjectReader(element.get(name), name, MappingParser.ERROR_TYPE);
            List<String> copyTo = new JsonObjectReader(
                            reader.getNode("mapping"), name + ".mapping", MappingParser.ERROR_TYPE)
                    .listStrings("copy_to");
            templates.add(new Template(
                    new Condition(
                            parseFilter(reader, "match", "unmatch"),
                            parseFilter(reader, "path_match", "path_unmatch"),
                            reader.getChoice(
                                    "match_mapping_type",
                                    "*",
                                    "string",
                                    "long",
                                    "double",
                                    "boolean",
                                    "date",
                                    "binary")),
                    copyTo,
                    copyTo.stream().map(targetResolver).flatMap(List::stream).toList()));
            reader.getChoice("match_pattern", "simple");
            reader.rejectUnreadKeys();
        }
    }

    /** Parses the templates of the root {@code mappings} for {@link #listTargetNames} alone. */
    public static DynamicTemplates parseWithoutFields(JsonNode mappings) {
        return new DynamicTemplates(
                new JsonObjectReader(mappings, "mappings", MappingParser.ERROR_TYPE), _ -> List.of());
    }

    private static Filter parseFilter(JsonObjectReader template, String includeKey, String excludeKey) {
        String include = template.getString(includeKey, "*");
        String exclude = template.findString(excludeKey);
        return new Filter(
                Wildcards.compilePattern(include), exclude == null ? null : Wildcards.compilePattern(exclude));
    }

    /** Returns the most {@link AnalysisBudget} steps of {@link #listCopyTargets} for a path of {@code pathLength} characters. */
    int countSteps(int pathLength) {
        return DETECTED_DATES.countParseSteps() + templates.size() * pathLength;
    }

    /** Returns the fields that may receive the values of {@code field} while it is unmapped. Even a date can be a string, such as "2024". */
    List<FieldMapping> listPossibleTargets(FieldMapping field) {
        return Stream.of("string", "long", "double", "boolean", "date")
                .flatMap(type -> listCopyTargets(field.getName(), type).stream())
                .toList();
    }

    private String detectTextType(String text) {
        return detectsDates && !YEAR.matcher(text).matches() && DETECTED_DATES.acceptsText(text) ? "date" : "string";
    }

    /** Returns the fields that may receive the values of an unmapped field whose path begins with {@code prefix}. */
    List<FieldMapping> listPossibleTargetsBelow(String prefix) {
        return templates.stream()
                .filter(template -> {
                    List<String> parts =
                            template.condition().pathFilter().include().parts();
                    return parts.getFirst().startsWith(prefix)
                            || (parts.size() > 1 && prefix.startsWith(parts.getFirst()));
                })
                .flatMap(template -> template.copyTargets().stream())
                .toList();
    }

    /**
     * Returns the fields that may receive the values of an unmapped path that matches {@code pattern} and begins with {@code prefix}, but is not at or
     * below one of {@code exemptPatterns}. Conditions on the name and the type exclude no path, because any value can be an object with other ones.
     */
    Stream<FieldMapping> streamPossibleTargets(String pattern, String prefix, List<String> exemptPatterns) {
        CompiledPattern compiled = Wildcards.compilePattern(pattern);
        CompiledPattern prefixPattern = new CompiledPattern(List.of(prefix, ""));
        List<FieldMapping> targets = new ArrayList<>();
        for (Template template : templates) {
            Condition condition = template.condition();
            CompiledPattern include = condition.pathFilter().include();
            CompiledPattern exclude = condition.pathFilter().exclude();
            // A pattern that matches another one as a text matches all that the other matches.
            if (mayMatchSameText(include, compiled)
                    && mayMatchSameText(include, prefixPattern)
                    && (exclude == null || !(exclude.matchesText(pattern) || exclude.matchesText(prefix + "*")))
                    && !MappingChanges.selectsPath(exemptPatterns, String.join("*", include.parts()))) {
                targets.addAll(template.copyTargets());
            }
            if (condition.dependsOnlyOnPathMatch() && include.matchesText(pattern)) {
                break;
            }
        }
        return targets.stream();
    }

    private static boolean mayMatchSameText(CompiledPattern first, CompiledPattern second) {
        if (first.parts().size() == 1) {
            return second.matchesText(first.parts().getFirst());
        }
        if (second.parts().size() == 1) {
            return first.matchesText(second.parts().getFirst());
        }
        String firstPrefix = first.parts().getFirst();
        String secondPrefix = second.parts().getFirst();
        String firstSuffix = first.parts().getLast();
        String secondSuffix = second.parts().getLast();
        return (firstPrefix.startsWith(secondPrefix) || secondPrefix.startsWith(firstPrefix))
                && (firstSuffix.endsWith(secondSuffix) || secondSuffix.endsWith(firstSuffix));
    }

    /** Returns the names of the targets that may miss a value under the templates {@code next}. The first matching template wins. */
    Set<String> listLostTargets(@Nullable DynamicTemplates next) {
        List<Template> nextTemplates =
                next == null || (next.detectsDates != detectsDates && (dependsOnDates() || next.dependsOnDates()))
                        ? List.of()
                        : next.templates;
        Set<String> lostNames = new HashSet<>();
        Set<Condition> earlierConditions = new HashSet<>();
        for (Template template : templates) {
            Condition condition = template.condition();
            Set<String> keptNames = template.collectTargetNames();
            boolean found = false;
            for (int i = 0; i < nextTemplates.size() && !found; i++) {
                Condition candidate = nextTemplates.get(i).condition();
                if (!earlierConditions.contains(candidate) && candidate.matchesType(condition.valueType())) {
                    keptNames.retainAll(nextTemplates.get(i).collectTargetNames());
                }
                found = candidate.equals(condition);
            }
            for (String name : template.collectTargetNames()) {
                if (!found || !keptNames.contains(name)) {
                    lostNames.add(name);
                }
            }
            earlierConditions.add(condition);
        }
        return lostNames;
    }

    private boolean dependsOnDates() {
        return templates.stream()
                .anyMatch(template ->
                        List.of("string", "date").contains(template.condition().valueType()));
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
        return listCopyTargets(path, detectValueType(token, text));
    }

    /** Returns the {@code copy_to} of the template that applies to the scalar {@code text} of the unmapped field {@code path}. */
    public List<String> listTargetNames(String path, JsonToken token, String text) {
        Template template = templates.isEmpty() ? null : findTemplate(path, detectValueType(token, text));
        return template == null ? List.of() : template.copyTo();
    }

    private String detectValueType(JsonToken token, String text) {
        return switch (token) {
            case VALUE_NUMBER_INT -> "long";
            case VALUE_NUMBER_FLOAT -> "double";
            case VALUE_TRUE, VALUE_FALSE -> "boolean";
            default -> detectTextType(text);
        };
    }

    private List<FieldMapping> listCopyTargets(String path, String valueType) {
        Template template = findTemplate(path, valueType);
        return template == null ? List.of() : template.copyTargets();
    }

    private @Nullable Template findTemplate(String path, String valueType) {
        String name = path.substring(path.lastIndexOf('.') + 1);
        for (Template template : templates) {
            Condition condition = template.condition();
            if (condition.matchesType(valueType)
                    && condition.nameFilter().matchesText(name)
                    && condition.pathFilter().matchesText(path)) {
                return template;
            }
        }
        return null;
    }
}
