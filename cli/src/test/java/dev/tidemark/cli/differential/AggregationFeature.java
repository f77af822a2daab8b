package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates {@code terms}, {@code range}, {@code histogram} and metric aggregations. */
record AggregationFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listMetricAggregations() {
        return List.of(this::createMetric);
    }

    private ObjectNode createMetric() {
        GeneratedField field = pickNumericField();
        // A sum of extreme values depends on their order. A min of an unmapped field empties OpenSearch's parent
        // buckets.
        String type = field.hasExtremeValues()
                ? random.pickOne("min", "max")
                : random.pickOne(
                        field.isInteger() ? "extended_stats" : "stats",
                        "stats",
                        "avg",
                        "sum",
                        "max",
                        field.hasType("keyword") ? "stats" : "min");
        return createObject(type, createParameters(field));
    }

    @Override
    public List<Supplier<ObjectNode>> listBucketAggregations(Supplier<ObjectNode> queries) {
        return List.of(this::createTerms, this::createTerms, this::createRange, this::createHistogram);
    }

    private GeneratedField pickNumericField() {
        return index.pickField(field -> field.hasDocValues() && (field.isNumber() || field.hasType("date", "boolean")));
    }

    private Object pickValue(GeneratedField field) {
        if (!field.isNumber()) {
            return index.pickValue(field).toString();
        }
        Number number = index.getValues().createNumber(field);
        // OpenSearch reads the numbers of an aggregation as doubles, whatever the type of its field.
        if (field.hasType("float")) {
            return (double) number.floatValue();
        }
        return field.hasType("long") ? (Number) (long) number.doubleValue() : number;
    }

    private ObjectNode createParameters(GeneratedField field) {
        return field.hasType("date") && random.nextBoolean(15)
                ? createObject(
                        "field",
                        field.name(),
                        "format",
                        index.getValues().dates().createFormat() + "||" + field.getDateFormat())
                : createObject("field", field.name(), "missing", random.maybe(20, pickValue(field)));
    }

    private ObjectNode createTerms() {
        GeneratedField field =
                index.pickField(candidate -> candidate.hasDocValues() && !candidate.hasType("geo_point"));
        ObjectNode parameters = createParameters(field)
                .setAll(createObject(
                        "size", random.maybe(60, 1 + random.nextSkewedInt(30)),
                        "min_doc_count", random.maybe(20, 1 + random.nextInt(4)),
                        "order",
                                random.maybe(
                                        35,
                                        random.pickOne(
                                                createOrder("_key"),
                                                createOrder("_count"),
                                                List.of(createOrder("_count"), createOrder("_key"))))));
        boolean usesPatterns = field.hasType("keyword") && random.nextBoolean(50);
        for (String key : List.of("include", "exclude")) {
            parameters.setAll(createObject(
                    key,
                    random.maybe(
                            12,
                            usesPatterns
                                    ? random.pickOne("[a-r].*", ".*o+.", "red|wool", ".{3,5}")
                                    : random.createList(1, 4, () -> pickValue(field)))));
        }
        ObjectNode aggregation = createObject("terms", parameters);
        if (random.nextBoolean(15)) {
            String metric = random.pickOne("min", "max", "avg", "sum");
            boolean usesStats = random.nextBoolean(50);
            // The rounding of a floating-point sum depends on the order of its terms, and would decide ties.
            GeneratedField input = random.pickElement(index.listFields(
                    candidate -> candidate.hasDocValues() && candidate.isInteger() && !candidate.hasExtremeValues()));
            aggregation
                    .withObjectProperty("terms")
                    .set("order", createOrder(usesStats ? "metric." + metric : "metric"));
            aggregation.set(
                    "aggs",
                    createObject("metric", createObject(usesStats ? "stats" : metric, createParameters(input))));
        }
        return aggregation;
    }

    private ObjectNode createOrder(String key) {
        return createObject(key, random.pickOne("asc", "desc"));
    }

    private ObjectNode createRange() {
        GeneratedField field = index.pickField(
                candidate -> candidate.hasDocValues() && (candidate.isNumber() || candidate.hasType("date")));
        Supplier<Object> bounds = () -> field.hasType("date")
                ? random.pickOne(pickValue(field), index.getValues().dates().createDateMath(field.getDateFormat()))
                : field.isNumber() ? pickValue(field) : random.nextInt(20);
        List<ObjectNode> ranges = random.createList(
                1, 4, () -> createObject("from", random.maybe(70, bounds.get()), "to", random.maybe(70, bounds.get())));
        boolean keyed = random.nextBoolean(25);
        for (int i = 0; i < ranges.size(); i++) {
            // Equal ranges without keys would give a keyed response duplicate properties.
            if ((keyed && i > 0) || random.nextBoolean(20)) {
                ranges.get(i).put("key", "range" + i);
            }
        }
        return createObject("range", createParameters(field).setAll(createObject("ranges", ranges, "keyed", keyed)));
    }

    private ObjectNode createHistogram() {
        GeneratedField field = index.pickField(
                candidate -> candidate.hasDocValues() && (candidate.isNumber() || candidate.hasType("date")));
        // Empty buckets between extreme values, or the numbers that other fields copy, would exceed the bucket limit.
        boolean sparse = field.hasType("date")
                || field.hasExtremeValues()
                || field.definition().has("ignore_malformed");
        int minimum = random.nextInt(30) - 15;
        return createObject(
                "histogram",
                createParameters(field)
                        .setAll(createObject(
                                "interval",
                                field.hasType("date")
                                        ? 86_400_000
                                        : field.name().equals(MappingGenerator.UNIQUE_FIELD)
                                                ? 250
                                                : random.pickOne(3.3, 5, 12.5, 50),
                                "offset",
                                random.maybe(20, random.pickOne(2, -0.5, 60)),
                                "min_doc_count",
                                sparse ? 1 + random.nextInt(2) : random.maybe(50, random.nextInt(3)),
                                "keyed",
                                random.maybe(field.hasType("date") ? 0 : 20, true),
                                "order",
                                random.maybe(25, createOrder(random.pickOne("_key", "_count"))),
                                random.pickOne("extended_bounds", "hard_bounds"),
                                random.maybe(30, createObject("min", minimum, "max", minimum + random.nextInt(80))))));
    }
}
