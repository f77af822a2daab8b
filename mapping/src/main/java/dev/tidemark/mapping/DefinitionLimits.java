package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The limits on a new index definition, which are checked before it is compiled. A stored one is exempt. Each throws status 400. */
final class DefinitionLimits {
    static final int MAX_PATH_LENGTH = 1024;
    private static final int MAX_FILTER_COUNT = 64;
    private static final int MAX_COMPONENT_COUNT = 1000;
    private static final int MAX_SORT_FIELD_COUNT = 64;
    private static final int MAX_COPY_COUNT = 4000;
    private static final int MAX_SOURCE_PATTERN_COUNT = 1024;
    private static final int MAX_FORMAT_LENGTH = 1000;
    private static final int MAX_MAPPING_RULES_LENGTH = 1 << 20;

    private static final int MAX_EXPANDED_LENGTH = 16 << 20;

    /** Jackson parses 500 levels by default, and responses and exports add some to a definition. */
    private static final int MAX_JSON_DEPTH = 400;

    /** A comment or a control escape of a backslash could hide a bracket from {@link BoundedPattern}. */
    private static final Pattern UNSUPPORTED_SYNTAX = Pattern.compile("\\(\\?[a-wyzA-Z]*+x|\\\\c\\\\");

    private DefinitionLimits() {}

    static void checkDefinition(JsonNode settings, JsonNode mappings) {
        checkCount(
                "the index definition",
                Math.max(computeDepth(settings), computeDepth(mappings)),
                MAX_JSON_DEPTH,
                "levels of nesting");
        checkAnalysis(settings.path("analysis"));
        checkCount("[index.sort]", settings.at("/sort/field").size(), MAX_SORT_FIELD_COUNT, "fields");
        checkCount(
                "the mapping",
                mappings.findValues("copy_to").stream()
                        .mapToInt(targets -> Math.max(1, targets.size()))
                        .sum(),
                MAX_COPY_COUNT,
                "[copy_to] targets");
        checkCount(
                "[_source]",
                mappings.path("_source").valueStream().mapToInt(JsonNode::size).sum(),
                MAX_SOURCE_PATTERN_COUNT,
                "patterns");
        checkFields("", mappings);
    }

    static void checkAnalysis(JsonNode analysis) {
        checkCount(
                "[analysis]", analysis.valueStream().mapToInt(JsonNode::size).sum(), MAX_COMPONENT_COUNT, "components");
        checkCount(
                "the expansion of [rules]",
                streamRules(analysis, "rules")
                        .mapToLong(DefinitionLimits::countRepeatedStemCharacters)
                        .sum(),
                MAX_EXPANDED_LENGTH,
                "characters");
        checkCount(
                "the total of [mappings] in [analysis.char_filter]",
                streamRules(analysis, "mappings").mapToLong(String::length).sum(),
                MAX_MAPPING_RULES_LENGTH,
                "characters");
        analysis.forEachEntry((kind, components) -> components.forEachEntry((name, definition) -> {
            String subject = "[analysis." + kind + "." + name + "]";
            checkCount(
                    subject,
                    countNames(definition.path("filter")) + countNames(definition.path("char_filter")),
                    MAX_FILTER_COUNT,
                    "filters");
            JsonNode pattern = definition.path("pattern");
            if (pattern.isString()
                    && UNSUPPORTED_SYNTAX.matcher(pattern.asString()).find()) {
                throw ApiException.illegalArgument(
                        subject + " does not support the flag [x] or the escape [\\c\\] in its [pattern]");
            }
        }));
    }

    private static Stream<String> streamRules(JsonNode analysis, String key) {
        return analysis.findValues(key).stream()
                .flatMap(rules -> rules.isArray() ? rules.valueStream() : Stream.of(rules))
                .flatMap(rule -> rule.isString() ? Stream.of(rule.asString()) : streamRules(rule, key));
    }

    /** Bounds the memory for normalizing {@code definition}, which joins nested keys, and splits dotted ones one level at a time. */
    static void checkExpandedPaths(JsonNode definition) {
        checkCount(
                "the expansion of the definition's keys",
                countPathCharacters(definition, 0),
                MAX_EXPANDED_LENGTH,
                "characters");
    }

    private static long countPathCharacters(JsonNode node, long prefixLength) {
        long characterCount = 0;
        for (Map.Entry<String, JsonNode> property : node.properties()) {
            long pathLength = prefixLength + property.getKey().length() + 1;
            long partCount = 1
                    + property.getKey()
                            .chars()
                            .filter(character -> character == '.')
                            .count();
            characterCount += partCount * pathLength + countPathCharacters(property.getValue(), pathLength);
        }
        return characterCount;
    }

    static void checkPath(String path) {
        if (path.length() > MAX_PATH_LENGTH) {
            checkCount("the path [" + path.substring(0, 100) + "...]", path.length(), MAX_PATH_LENGTH, "characters");
        }
    }

    /** {@code stemmer_override} repeats the stem of {@code rule} for each of its words. */
    private static long countRepeatedStemCharacters(String rule) {
        int arrowIndex = rule.indexOf("=>");
        return rule.chars()
                        .limit(Math.max(0, arrowIndex))
                        .filter(character -> character == ',')
                        .count()
                * (rule.length() - arrowIndex);
    }

    private static int computeDepth(JsonNode node) {
        int childDepth = 0;
        for (JsonNode child : node) {
            childDepth = Math.max(childDepth, computeDepth(child));
        }
        return node.isContainer() ? childDepth + 1 : 0;
    }

    private static int countNames(JsonNode names) {
        return names.isString() ? names.asString().split(",", MAX_FILTER_COUNT + 1).length : names.size();
    }

    private static void checkFields(String prefix, JsonNode parent) {
        for (String key : List.of("properties", "fields")) {
            parent.path(key).forEachEntry((name, definition) -> {
                String path = prefix + name;
                checkPath(path);
                if (definition.path("format").isString()) {
                    checkCount(
                            "the [format] of field [" + path + "]",
                            definition.get("format").asString().length(),
                            MAX_FORMAT_LENGTH,
                            "characters");
                }
                checkFields(path + ".", definition);
            });
        }
    }

    private static void checkCount(String subject, long count, int maxCount, String unit) {
        if (count > maxCount) {
            throw ApiException.illegalArgument(subject + " has more than " + maxCount + " " + unit);
        }
    }
}
