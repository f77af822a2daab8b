package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Seeded search bodies for {@link DifferentialDocuments}. */
public record DifferentialSearches(RandomJson random, DifferentialDocuments documents) {
    private static final String[] TEXT_FIELDS = {
        "title",
        "description",
        "all_text",
        "title.english",
        "title.german",
        "title.chain",
        "title.graph",
        "title.light",
        "title.simple",
        "title.whitespace",
        "title.whole"
    };
    private static final String[] KEYWORD_FIELDS = {"brand", "brand.folded", "tags", "code", "seller.name", "title.raw"
    };
    private static final String[] NUMBER_FIELDS = {"rank", "stock", "sizes", "price", "rating", "seller.age"};

    /** Creates a search. Unless {@code scored}, its order is total without scores or doc ids. */
    public ObjectNode createSearch(boolean scored) {
        List<Object> sort = new ArrayList<>(random.createList(scored ? 1 : 0, 2, () -> createSortColumn(scored)));
        // As the first column, these modes make OpenSearch fail or skip hits.
        if (!sort.isEmpty() && random.nextInt(5) == 0) {
            sort.add(createObject(
                    "sizes",
                    createObject(
                            "mode", random.pickOne("sum", "avg", "median"), "order", random.pickOne("asc", "desc"))));
        }
        sort.add(random.pickOne("rank", "rank", createObject("rank", "desc"), "_id"));
        ObjectNode search = createObject(
                "query", random.maybe(92, createQuery(2)),
                "post_filter", random.maybe(15, createQuery(1)),
                "sort", random.maybe(scored ? 35 : 100, sort),
                "from", random.maybe(25, random.nextSkewedInt(200)),
                "size", random.maybe(70, random.pickOne(0, 1, 5, 24)),
                "track_total_hits",
                        random.maybe(40, random.pickOne(true, false, 1 + random.nextInt(50), random.nextInt(3000))),
                "version", random.maybe(20, true),
                "seq_no_primary_term", random.maybe(10, true),
                "track_scores", random.maybe(scored ? 10 : 0, true),
                "_source", random.maybe(70, createSourceFilter()),
                "aggs",
                        random.maybe(
                                35,
                                createObject("a", createAggregation(1), "b", random.maybe(30, createAggregation(0)))));
        // Unless it counts every hit, OpenSearch approximates range and match_all queries: it then returns arbitrary
        // hits among ties, and miscounts under a post_filter.
        if (search.has("sort")
                ? search.has("post_filter")
                : (search.path("query") + " " + search.path("post_filter")).contains("range")) {
            search.put("track_total_hits", true);
        }
        return search;
    }

    public Object createSourceFilter() {
        List<String> paths = random.createList(
                1,
                3,
                () -> random.pickOne(
                        "title",
                        "seller",
                        "seller.age",
                        "s*",
                        "*.name",
                        "*e",
                        "tags",
                        "unmapped.a",
                        "unmapped.*",
                        "location.lat",
                        "absent"));
        return random.pickOne(
                false,
                false,
                true,
                paths,
                paths.getFirst(),
                createObject("excludes", paths),
                createObject("includes", paths, "excludes", List.of("*.age", "unmapped.b")));
    }

    private String pickValueField() {
        return random.pickOne(
                random.pickOne(KEYWORD_FIELDS),
                random.pickOne(NUMBER_FIELDS),
                random.pickOne("sold", "created", "day"));
    }

    public ObjectNode createQuery(int depth) {
        String field = random.nextInt(8) == 0 ? random.pickOne("title", "absent") : pickValueField();
        Object value = documents.createValue(field);
        Object boost = random.maybe(20, random.pickOne(0.5, 2, 3));
        return switch (random.nextInt(depth > 0 ? 17 : 12)) {
            case 0 ->
                createObject(
                        "term",
                        createObject(field, random.pickOne(value, createObject("value", value, "boost", boost))));
            case 1 ->
                createObject(
                        "terms",
                        createObject(
                                field, random.createList(1, 4, () -> documents.createValue(field)), "boost", boost));
            case 2 -> createRangeQuery(field, value, boost);
            case 3 -> createDateRangeQuery();
            case 4 ->
                createObject(
                        "prefix",
                        createObject(
                                random.pickOne(random.pickOne(KEYWORD_FIELDS), "title"),
                                random.pickOne("b", "s1", "A", "t", "c2", "r", "É", "")));
            case 5 ->
                createObject(
                        "exists",
                        createObject(
                                "field",
                                random.pickOne(field, "seller", "description", "location", "title.simple", "s*"),
                                "boost",
                                boost));
            case 6 ->
                random.pickOne(
                        createObject("match_all", createObject("boost", boost)),
                        createObject("match", createObject(field, value)),
                        createObject(
                                "ids",
                                createObject("values", random.createList(1, 5, () -> "" + random.nextInt(3500)))));
            case 7 -> createDistanceQuery(boost);
            case 8 -> createPhraseQuery();
            case 9 -> createMultiMatchQuery();
            case 10, 11 ->
                createObject(
                        "match",
                        createObject(
                                random.pickOne(TEXT_FIELDS),
                                random.pickOne(documents.createText(3), createMatchParameters())));
            case 12 -> createObject("constant_score", createObject("filter", createQuery(depth - 1), "boost", boost));
            default -> createBooleanQuery(depth, boost);
        };
    }

    private ObjectNode createRangeQuery(String field, Object value, Object boost) {
        return createObject(
                "range",
                createObject(
                        field,
                        createObject(
                                random.pickOne("gt", "gte"),
                                random.maybe(70, value),
                                random.pickOne("lt", "lte"),
                                random.maybe(70, documents.createValue(field)),
                                "boost",
                                boost)));
    }

    private ObjectNode createDateRangeQuery() {
        return createObject(
                "range",
                createObject(
                        "created",
                        createObject(
                                random.pickOne("gt", "gte", "lt", "lte"),
                                random.pickOne(
                                        "2024-06-15",
                                        "2024-06",
                                        "2024-06-15T10",
                                        "2024-03-31||+1M/d",
                                        "2024-07-04T05:00||-2w/w",
                                        "2024-05-05||/M"),
                                "time_zone",
                                random.maybe(40, random.pickOne("+05:30", "America/New_York")))));
    }

    private ObjectNode createDistanceQuery(Object boost) {
        return createObject(
                "geo_distance",
                createObject(
                        "distance",
                        random.pickOne("40km", "70mi", 25_000, "90000m"),
                        "location",
                        documents.createPoint(),
                        "boost",
                        boost));
    }

    private ObjectNode createPhraseQuery() {
        return createObject(
                "match_phrase",
                createObject(
                        random.pickOne(TEXT_FIELDS),
                        createObject("query", documents.createText(3), "slop", random.maybe(40, random.nextInt(4)))));
    }

    private ObjectNode createMultiMatchQuery() {
        return createObject(
                "multi_match",
                createMatchParameters()
                        .setAll(createObject(
                                "fields",
                                        random.pickOne(
                                                List.of("title^2", "description"),
                                                List.of("title.english", "title.chain^3", "brand"),
                                                List.of("title.*")),
                                "type", random.maybe(70, random.pickOne("best_fields", "most_fields", "phrase")),
                                "tie_breaker", random.maybe(30, 0.25))));
    }

    private ObjectNode createBooleanQuery(int depth, Object boost) {
        return createObject(
                "bool",
                createObject(
                        "must", random.maybe(50, createQuery(depth - 1)),
                        "filter", random.maybe(35, random.createList(0, 2, () -> createQuery(depth - 1))),
                        "should", random.maybe(50, random.createList(1, 4, () -> createQuery(depth - 1))),
                        "must_not", random.maybe(30, createQuery(depth - 1)),
                        "minimum_should_match", random.maybe(20, random.pickOne(1, 2, "-1", "50%")),
                        "boost", boost));
    }

    private ObjectNode createMatchParameters() {
        return createObject(
                "query", documents.createText(4),
                "operator", random.maybe(50, random.pickOne("and", "OR")),
                "minimum_should_match", random.maybe(20, random.pickOne(2, "75%", "-25%", "2<-1")),
                "zero_terms_query", random.maybe(20, "all"),
                "analyzer", random.maybe(10, random.pickOne("english", "simple", "chain")),
                "boost", random.maybe(20, 1.5));
    }

    private Object createSortColumn(boolean scored) {
        Object order = random.maybe(80, random.pickOne("asc", "desc"));
        return switch (random.nextInt(scored ? 8 : 7)) {
            case 0 ->
                createObject(
                        "_geo_distance",
                        createObject(
                                "location",
                                documents.createPoint(),
                                "order",
                                order,
                                "unit",
                                random.maybe(50, "km"),
                                "mode",
                                random.maybe(30, random.pickOne("min", "max", "avg"))));
            case 1 ->
                createObject(
                        "sizes",
                        createObject(
                                "order", order, "mode", random.pickOne("min", "max"), "missing", random.maybe(40, 40)));
            case 2, 3 -> createObject("created", "desc");
            case 7 -> createObject("_score", createObject("order", order));
            default ->
                createObject(
                        pickValueField(),
                        createObject("order", order, "missing", random.maybe(30, random.pickOne("_first", "_last"))));
        };
    }

    private ObjectNode createAggregation(int depth) {
        String numberField = random.pickOne(NUMBER_FIELDS);
        ObjectNode aggregation = switch (random.nextInt(6)) {
            case 0 ->
                createObject(
                        "range",
                        createObject(
                                "field",
                                numberField,
                                "keyed",
                                random.maybe(30, true),
                                "ranges",
                                List.of(
                                        createObject("from", 3 + random.nextInt(40), "key", random.maybe(30, "high")),
                                        createObject("to", random.nextInt(40)),
                                        createObject("from", 2.5, "to", 35))));
            case 1 ->
                createObject(
                        "histogram",
                        createObject(
                                "field",
                                numberField,
                                "interval",
                                numberField.equals("rank") ? 500 : random.pickOne(10, 12.5, 50),
                                "offset",
                                random.maybe(20, 2),
                                "min_doc_count",
                                random.maybe(40, random.nextInt(4)),
                                "keyed",
                                random.maybe(20, true),
                                "missing",
                                random.maybe(20, 7),
                                "order",
                                random.maybe(20, createObject(random.pickOne("_key", "_count"), "desc")),
                                random.pickOne("extended_bounds", "hard_bounds"),
                                random.maybe(30, createObject("min", -20, "max", 120))));
            // A nested min of an unmapped field makes OpenSearch stop collecting its parent.
            case 2 ->
                createObject(
                        random.pickOne("stats", "stats", "min", "max", "avg", "sum"),
                        createObject(
                                "field",
                                random.pickOne(numberField, numberField, depth > 0 ? "absent" : numberField),
                                "missing",
                                random.maybe(20, 3)));
            case 3 ->
                createObject(
                        random.pickOne("min", "max"), createObject("field", random.pickOne("created", "day", "sold")));
            default -> createTermsAggregation();
        };
        if (depth > 0
                && !aggregation.has("aggs")
                && (aggregation.has("terms") || aggregation.has("range") || aggregation.has("histogram"))
                && random.nextInt(2) == 0) {
            aggregation.set("aggs", createObject("inner", createAggregation(depth - 1)));
        }
        return aggregation;
    }

    private ObjectNode createTermsAggregation() {
        String field = random.nextInt(20) == 0 ? "absent" : pickValueField();
        boolean keyword = List.of(KEYWORD_FIELDS).contains(field);
        boolean byMetric = random.nextInt(8) == 0;
        return createObject(
                "terms",
                        createObject(
                                "field",
                                field,
                                "size",
                                random.maybe(60, 1 + random.nextInt(15)),
                                "min_doc_count",
                                random.maybe(20, 1 + random.nextInt(5)),
                                "missing",
                                random.maybe(keyword ? 20 : 0, "n/a"),
                                random.pickOne("include", "exclude"),
                                random.maybe(keyword ? 20 : 0, random.pickOne("[bst]1.*", List.of("Acme", "t0", "s1"))),
                                "order",
                                byMetric
                                        ? createObject("metric.max", random.pickOne("asc", "desc"))
                                        : random.maybe(
                                                35,
                                                createObject(
                                                        random.pickOne("_key", "_count"),
                                                        random.pickOne("asc", "desc")))),
                "aggs",
                        random.maybe(
                                byMetric ? 100 : 0,
                                createObject("metric", createObject("stats", createObject("field", "rank")))));
    }
}
