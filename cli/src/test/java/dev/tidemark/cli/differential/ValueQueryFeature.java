package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates the queries on exact values. */
record ValueQueryFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listLeafQueries() {
        return List.of(
                this::createTermQuery,
                this::createTermQuery,
                this::createTermsQuery,
                this::createRangeQuery,
                this::createDateRangeQuery,
                this::createPrefixQuery,
                this::createExistsQuery,
                this::createOtherQuery);
    }

    private GeneratedField pickScalarField() {
        return index.pickField(field -> field.isSearchable() && !field.hasType("geo_point"));
    }

    private Object pickTerm(GeneratedField field) {
        if (field.isNumber() && random.nextBoolean(5)) {
            return random.pickOne(300, -40_000, 3_000_000_000L, 1e19, -1e19, 0.5, -0.5);
        }
        return field.hasType("text") ? index.pickWords(field, 1) : index.pickValue(field);
    }

    private ObjectNode createTermQuery() {
        GeneratedField field = pickScalarField();
        Object value = pickTerm(field);
        return createObject(
                "term",
                createObject(
                        field.name(),
                        random.pickOne(
                                value, createObject("value", value, "boost", SearchGenerator.createBoost(random)))));
    }

    private ObjectNode createTermsQuery() {
        GeneratedField field = pickScalarField();
        return createObject(
                "terms",
                createObject(
                        field.name(),
                        random.createList(0, random.nextBoolean(3) ? 600 : 4, () -> pickTerm(field)),
                        "boost",
                        SearchGenerator.createBoost(random)));
    }

    private ObjectNode createRangeQuery() {
        GeneratedField field = pickScalarField();
        return createObject("range", createObject(field.name(), createBounds(() -> pickTerm(field))));
    }

    private ObjectNode createDateRangeQuery() {
        GeneratedField field = index.pickField(candidate -> candidate.isSearchable() && candidate.hasType("date"));
        DateGenerator dates = index.getValues().dates();
        ObjectNode parameters = createObject(
                "format", random.maybe(25, dates.createFormat()),
                "time_zone",
                        random.maybe(30, random.pickOne("+05:30", "-0100", "UTC", "Europe/Paris", "America/New_York")));
        String format = parameters.path("format").asString(field.getDateFormat());
        parameters.setAll(
                createBounds(() -> random.nextBoolean(35) ? dates.createDateMath(format) : dates.createDate(format)));
        return createObject("range", createObject(field.name(), parameters));
    }

    private ObjectNode createBounds(Supplier<Object> values) {
        Object lower = random.maybe(65, values.get());
        Object upper = random.maybe(65, values.get());
        return random.nextBoolean(10)
                ? createObject(
                        "from",
                        lower,
                        "to",
                        upper,
                        "include_lower",
                        random.maybe(50, false),
                        "include_upper",
                        random.maybe(50, false))
                : createObject(
                        random.pickOne("gt", "gte"),
                        lower,
                        random.pickOne("lt", "lte"),
                        upper,
                        "boost",
                        SearchGenerator.createBoost(random));
    }

    private ObjectNode createPrefixQuery() {
        GeneratedField field =
                index.pickField(candidate -> candidate.isSearchable() && candidate.hasType("text", "keyword"));
        int[] codePoints =
                index.pickWords(field, 1).codePoints().limit(random.nextInt(5)).toArray();
        return createObject(
                "prefix",
                createObject(
                        field.name(),
                        createObject(
                                "value",
                                new String(codePoints, 0, codePoints.length),
                                "boost",
                                SearchGenerator.createBoost(random))));
    }

    private ObjectNode createExistsQuery() {
        String name = random.nextBoolean(80)
                ? index.pickField(_ -> true).name()
                : random.pickOne("outer", "outer.inner", "text*", "*.keyword1", "out*r", "_id");
        return createObject("exists", createObject("field", name, "boost", SearchGenerator.createBoost(random)));
    }

    private ObjectNode createOtherQuery() {
        Object boost = SearchGenerator.createBoost(random);
        List<String> ids = random.createList(0, 5, () -> Integer.toString(random.nextSkewedInt(200)));
        return switch (random.nextInt(7)) {
            case 0, 1 -> createObject("match_all", createObject("boost", boost));
            case 2 -> createObject("match_none", createObject());
            case 3 ->
                random.pickOne(
                        createObject("ids", createObject("values", ids, "boost", boost)),
                        createObject("terms", createObject("_id", ids, "boost", boost)));
            default ->
                createObject(
                        "geo_distance",
                        createObject(
                                "distance",
                                random.pickOne("40km", "70mi", 90_000, "5000km"),
                                index.pickField(field -> field.hasType("geo_point") && field.isSearchable())
                                        .name(),
                                index.getValues().createPoint(),
                                "ignore_unmapped",
                                random.maybe(80, true),
                                "boost",
                                boost));
        };
    }
}
