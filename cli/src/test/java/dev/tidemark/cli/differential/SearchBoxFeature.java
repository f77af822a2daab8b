package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates the queries for what a shopper types or selects: fuzzy and incomplete words, operators, and a map's area. */
record SearchBoxFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    /** More than a field has terms with one prefix, because OpenSearch's choice among those depends on its segments. */
    private static final int MAX_EXPANSIONS = 200;

    @Override
    public List<Supplier<ObjectNode>> listLeafQueries() {
        return List.of(
                this::createFuzzyQuery, this::createPrefixQuery, this::createQueryString, this::createBoundingBox);
    }

    private GeneratedField pickField() {
        return index.pickField(field -> field.isIndexed() && field.hasType("text"));
    }

    private String pickIncompleteWords(GeneratedField field, int maxWordCount) {
        return index.pickWords(field, maxWordCount).replaceFirst(random.pickOne("(?<=\\w\\w)\\w$", "$"), "");
    }

    private ObjectNode createFuzzyQuery() {
        GeneratedField field = pickField();
        boolean analyzed = random.nextBoolean(70);
        return createObject(
                analyzed ? "match" : "fuzzy",
                createObject(
                        field.name(),
                        createObject(
                                analyzed ? "query" : "value",
                                pickIncompleteWords(field, analyzed ? 2 : 1),
                                "fuzziness",
                                random.pickOne("AUTO", "AUTO:2,4", 0, 1, 2),
                                "prefix_length",
                                random.maybe(30, 1),
                                "max_expansions",
                                index.isScored() ? random.maybe(20, 2) : MAX_EXPANSIONS,
                                analyzed ? "fuzzy_transpositions" : "transpositions",
                                random.maybe(20, false))));
    }

    private ObjectNode createPrefixQuery() {
        GeneratedField field = pickField();
        String type = random.pickOne("phrase_prefix", "bool_prefix");
        ObjectNode parameters = type.equals("phrase_prefix")
                ? createObject("slop", random.maybe(25, 2), "max_expansions", MAX_EXPANSIONS)
                : createObject("operator", random.maybe(40, "and"));
        parameters.put("query", pickIncompleteWords(field, 3));
        return random.nextBoolean(70)
                ? createObject("match_" + type, createObject(field.name(), parameters))
                : createObject(
                        "multi_match",
                        parameters.setAll(createObject(
                                "type",
                                type,
                                "fields",
                                List.of(field.name() + "^2", pickField().name()))));
    }

    private ObjectNode createQueryString() {
        List<GeneratedField> fields = random.createList(1, 3, this::pickField);
        List<String> operands = random.createList(
                1,
                3,
                () -> random.pickOne("%s", "%s", "-%s", "+%s", "| %s", "%s*", "%s~1", "\"%s\"", "\"%s\"~2", "(%s)")
                        .formatted(index.pickWords(fields.getFirst(), 2)));
        return createObject(
                "simple_query_string",
                createObject(
                        "query", String.join(" ", operands),
                        "fields",
                                fields.stream()
                                        .distinct()
                                        .map(field -> field.name() + random.pickOne("", "^2"))
                                        .toList(),
                        "default_operator", random.maybe(40, "and"),
                        "flags", random.maybe(15, random.pickOne("NONE", "OR|AND|PREFIX", "WHITESPACE|PHRASE"))));
    }

    private ObjectNode createBoundingBox() {
        return createObject(
                "geo_bounding_box",
                createObject(
                        index.pickField(field -> field.hasType("geo_point") && field.isIndexed())
                                .name(),
                        random.pickOne(
                                createObject("top_left", "49.5,0.25", "bottom_right", List.of(2.5, 48.1)),
                                createObject("top", 80, "bottom", -60, "left", 100, "right", -20))));
    }
}
