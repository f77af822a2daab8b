package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates {@code function_score}, {@code dis_max} and {@code boosting} queries. */
record RankingFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listCompoundQueries(Supplier<ObjectNode> clauses) {
        return List.of(
                () -> createFunctionScore(clauses),
                () -> random.nextBoolean(50)
                        ? createObject(
                                "dis_max",
                                createObject(
                                        "queries",
                                        random.createList(1, 3, clauses),
                                        "tie_breaker",
                                        random.maybe(50, random.pickOne(0.3, 1)),
                                        "boost",
                                        SearchGenerator.createBoost(random)))
                        : createObject(
                                "boosting",
                                createObject(
                                        "positive",
                                        clauses.get(),
                                        "negative",
                                        clauses.get(),
                                        "negative_boost",
                                        random.pickOne(0, 0.25),
                                        "boost",
                                        SearchGenerator.createBoost(random))));
    }

    private ObjectNode createFunctionScore(Supplier<ObjectNode> clauses) {
        return createObject(
                "function_score",
                createObject(
                        "query", random.maybe(85, clauses.get()),
                        "functions",
                                random.createList(
                                        0,
                                        3,
                                        () -> createFunction()
                                                .setAll(createObject(
                                                        "weight",
                                                        random.maybe(50, random.pickOne(0, 0.5, 3)),
                                                        "filter",
                                                        random.maybe(40, clauses.get())))),
                        "score_mode", random.maybe(70, random.pickOne("multiply", "sum", "avg", "first", "max", "min")),
                        "boost_mode",
                                random.maybe(70, random.pickOne("multiply", "replace", "sum", "avg", "max", "min")),
                        "max_boost", random.maybe(15, 2),
                        "min_score", random.maybe(index.isScored() ? 15 : 0, 1.13),
                        "boost", SearchGenerator.createBoost(random)));
    }

    private ObjectNode createFunction() {
        GeneratedField field = random.pickElement(index.listFields(candidate -> candidate.hasDocValues()
                && !candidate.hasExtremeValues()
                && (candidate.isNumber() || candidate.hasType("date", "geo_point"))));
        return switch (field.hasType("geo_point") ? 2 : random.nextInt(4)) {
            case 0 -> createObject("weight", 2);
            // Only the unique field has no negative value.
            case 1 ->
                createObject(
                        "field_value_factor",
                        createObject(
                                "field",
                                field.name(),
                                "missing",
                                2,
                                "factor",
                                random.maybe(50, 1.5),
                                "modifier",
                                field.name().equals(MappingGenerator.UNIQUE_FIELD)
                                        ? random.pickOne("none", "log1p", "log2p", "ln1p", "ln2p", "sqrt")
                                        : "square"));
            default -> createDecay(field);
        };
    }

    private ObjectNode createDecay(GeneratedField field) {
        String unit = field.hasType("date") ? "d" : field.hasType("geo_point") ? "km" : "";
        return createObject(
                random.pickOne("gauss", "exp", "linear"),
                createObject(
                        field.name(),
                        createObject(
                                "origin",
                                field.hasType("geo_point")
                                        ? "48.5,1.25"
                                        : index.getValues().createValue(field),
                                "scale",
                                random.pickOne(30, 400) + unit,
                                "offset",
                                random.maybe(40, 5 + unit),
                                "decay",
                                random.maybe(40, 0.3)),
                        "multi_value_mode",
                        random.maybe(40, random.pickOne("min", "max", "avg", "sum"))));
    }
}
