package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates {@code match}, {@code match_phrase} and {@code multi_match} queries. */
record TextQueryFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listLeafQueries() {
        return List.of(
                this::createMatchQuery,
                this::createMatchQuery,
                this::createMatchQuery,
                this::createPhraseQuery,
                this::createMultiMatchQuery,
                this::createMultiMatchQuery);
    }

    private GeneratedField pickField() {
        int choice = random.nextInt(20);
        return index.pickField(field -> field.isSearchable()
                && (choice == 0 ? !field.hasType("geo_point") : field.hasType(choice < 4 ? "keyword" : "text")));
    }

    private static boolean hasIndexedTerms(GeneratedField field) {
        return field.isIndexed() && field.hasType("text", "keyword");
    }

    /** OpenSearch looks synonyms up only among indexed terms, and so misses them in any other field. */
    private String pickAnalyzer(boolean allowsSynonyms) {
        return allowsSynonyms
                ? index.getAnalysis().pickSearchAnalyzer()
                : random.pickOne("standard", "whitespace", "english", "keyword");
    }

    private ObjectNode createParameters(GeneratedField field) {
        return createObject(
                "query", field.hasType("text") ? index.pickWords(field, 4) : index.pickValue(field),
                "analyzer", random.maybe(15, pickAnalyzer(hasIndexedTerms(field))),
                "zero_terms_query", random.maybe(15, random.pickOne("all", "none")),
                "boost", SearchGenerator.createBoost(random));
    }

    private ObjectNode createMatchParameters(GeneratedField field) {
        return createParameters(field)
                .setAll(createObject(
                        "operator", random.maybe(50, random.pickOne("and", "AND", "or")),
                        "minimum_should_match", SearchGenerator.createMinimumShouldMatch(random),
                        "lenient", random.maybe(20, random.nextBoolean(90)),
                        "auto_generate_synonyms_phrase_query", random.maybe(15, false)));
    }

    private ObjectNode createMatchQuery() {
        GeneratedField field = pickField();
        ObjectNode parameters = createMatchParameters(field);
        return createObject(
                "match", createObject(field.name(), random.nextBoolean(25) ? parameters.get("query") : parameters));
    }

    private ObjectNode createPhraseQuery() {
        GeneratedField field = pickField();
        return createObject(
                "match_phrase",
                createObject(
                        field.name(),
                        createParameters(field)
                                .setAll(createObject("slop", random.maybe(40, random.pickOne(0, 1, 2, 3, 101))))));
    }

    private ObjectNode createMultiMatchQuery() {
        List<GeneratedField> fields = random.createList(1, 4, this::pickField);
        ObjectNode parameters = createMatchParameters(fields.getFirst());
        if (random.nextBoolean(30)) {
            parameters.put("query", index.pickWords(fields.getFirst(), 2) + " " + index.pickWords(fields.getLast(), 2));
        }
        List<String> patterns = fields.stream()
                .map(field -> random.nextBoolean(90)
                        ? field.name()
                        : random.pickOne("*", "text*", "keyword*", "outer.*", field.sourceName() + "*"))
                .map(pattern -> pattern + random.pickOne("", "", "", "^2", "^0.5"))
                .toList();
        parameters.setAll(createObject(
                "fields", random.maybe(95, patterns),
                "type",
                        random.maybe(
                                85,
                                random.pickOne("best_fields", "most_fields", "cross_fields", "cross_fields", "phrase")),
                "tie_breaker", random.maybe(30, random.pickOne(0, 0.3, 1)),
                "slop", random.maybe(15, random.nextInt(3))));
        if (parameters.has("analyzer")) {
            parameters.put(
                    "analyzer",
                    pickAnalyzer(parameters.has("fields")
                            && !patterns.toString().contains("*")
                            && fields.stream().allMatch(TextQueryFeature::hasIndexedTerms)));
        }
        return createObject("multi_match", parameters);
    }
}
