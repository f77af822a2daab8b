package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates highlights, doc values, collapsing, {@code min_score}, and the aggregations of counts, dates and top hits. */
record ResultPageFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listMetricAggregations() {
        return List.of(
                () -> createObject(
                        random.pickOne("cardinality", "value_count"),
                        createObject(
                                "field",
                                index.pickField(GeneratedField::hasDocValues).name())),
                () -> createObject("top_hits", createTopHits()));
    }

    @Override
    public List<Supplier<ObjectNode>> listBucketAggregations(Supplier<ObjectNode> queries) {
        List<GeneratedField> fields = index.listFields(field -> field.hasType("date") && field.hasDocValues());
        return fields.isEmpty() ? List.of() : List.of(() -> createDateAggregation(random.pickElement(fields)));
    }

    private ObjectNode createDateAggregation(GeneratedField field) {
        ObjectNode parameters = createObject(
                "field",
                field.name(),
                "format",
                "strict_date_optional_time",
                "keyed",
                random.maybe(20, true),
                "time_zone",
                random.maybe(50, random.pickOne("+05:30", "Europe/Berlin", "America/Havana")));
        if (random.nextBoolean(40)) {
            return createObject(
                    "date_range",
                    parameters.setAll(createObject(
                            "ranges",
                            List.of(
                                    createObject("to", "2020-03-01"),
                                    createObject("from", "2020-03-01||+1M/M", "key", "later")))));
        }
        return createObject(
                "date_histogram",
                parameters
                        .setAll(
                                random.nextBoolean(70)
                                        ? createObject(
                                                "calendar_interval",
                                                random.pickOne("year", "1q", "month", "week", "1d", "hour"))
                                        : createObject("fixed_interval", random.pickOne("90m", "30d")))
                        .setAll(createObject(
                                "min_doc_count", 1, "offset", random.maybe(25, random.pickOne("+6h", "-1d")))));
    }

    @Override
    public void addOptions(ObjectNode search) {
        search.setAll(createObject(
                "min_score", random.maybe(index.isScored() ? 5 : 0, 0.87),
                "docvalue_fields",
                        random.maybe(
                                8,
                                List.of(index.pickField(GeneratedField::hasDocValues)
                                        .name())),
                "stored_fields", random.maybe(3, List.of(random.pickOne("*", "_source")))));
        switch (random.nextInt(20)) {
            case 0, 1 -> addHighlight(search);
            case 2 ->
                search.setAll(createObject(
                        "collapse",
                        createObject(
                                "field",
                                MappingGenerator.GROUP_FIELD,
                                "inner_hits",
                                random.maybe(40, createTopHits().put("name", "others")))));
            case 3 ->
                search.withObjectProperty("aggs")
                        .set(
                                "groups",
                                createObject(
                                        "terms",
                                        createObject("field", MappingGenerator.GROUP_FIELD, "size", 3),
                                        "aggs",
                                        createObject("best", createObject("top_hits", createTopHits()))));
            case 4 -> addSuggester(search);
            default -> {}
        }
    }

    private ObjectNode createTopHits() {
        return createObject(
                "sort",
                List.of(createObject(MappingGenerator.UNIQUE_FIELD, "desc")),
                "size",
                random.maybe(50, 2),
                "from",
                random.maybe(20, 1),
                "_source",
                false);
    }

    /** Replaces the query, because OpenSearch highlights only the clauses that survive its rewriting. */
    private void addHighlight(ObjectNode search) {
        GeneratedField field = index.pickField(candidate -> candidate.hasType("text") && candidate.isIndexed());
        if (!field.hasType("text")
                || index.getDefinition().findValues("copy_to").toString().contains('"' + field.sourceName() + '"')) {
            return;
        }
        search.set(
                "query",
                createObject(
                        "match",
                        createObject(
                                field.name(),
                                createObject(
                                        "query",
                                        index.pickWords(field, 3),
                                        "auto_generate_synonyms_phrase_query",
                                        false))));
        search.set(
                "highlight",
                createObject(
                        "fields",
                                createObject(
                                        field.name(),
                                        createObject(
                                                "fragment_size",
                                                random.maybe(50, random.pickOne(0, 15)),
                                                "number_of_fragments",
                                                random.maybe(50, random.pickOne(0, 100)),
                                                "no_match_size",
                                                random.maybe(20, 10))),
                        "encoder", random.maybe(30, "html")));
    }

    /** With several shards, each of OpenSearch's decides by its own frequencies. */
    private void addSuggester(ObjectNode search) {
        List<GeneratedField> fields = index.listFields(field -> field.hasType("text") && field.isIndexed());
        if (index.isScored() && !fields.isEmpty() && search.has("query")) {
            GeneratedField field = random.pickElement(fields);
            search.set(
                    "suggest",
                    createObject(
                            "spelling",
                            createObject(
                                    "text",
                                    index.pickWords(field, 2) + random.pickOne("", "x"),
                                    "term",
                                    createObject(
                                            "field",
                                            field.name(),
                                            "suggest_mode",
                                            random.maybe(50, random.pickOne("popular", "always")),
                                            "sort",
                                            random.maybe(20, "frequency"),
                                            "max_edits",
                                            random.maybe(20, 1),
                                            "prefix_length",
                                            random.maybe(20, 0),
                                            "max_term_freq",
                                            random.maybe(40, 0.9)))));
        }
    }
}
