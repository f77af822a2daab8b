package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares {@code rescore}, {@code script_score}, {@code rank_feature} and {@code scaled_float} on one seed, while attributes change in place. */
public final class RankingComparison {
    private static final int DOCUMENT_COUNT = 300;
    private static final int ROUND_COUNT = 4;
    private static final int SEARCHES_PER_ROUND = 60;
    private static final List<String> SCRIPTS = List.of(
            "doc['favourites'].value / (doc['views'].value + params.prior)",
            "_score * Math.log(2 + doc['views'].value)",
            "doc['price'].size() == 0 ? 0.5 : Math.sqrt(doc['price'].value) + _score",
            "saturation(doc['views'].value, 30) + sigmoid(doc['favourites'].value, 5, 2)");

    private final ServerPair servers;
    private final RandomJson random;
    private final String indexName;
    private final List<Integer> liveRanks = new ArrayList<>();

    public RankingComparison(ServerPair servers, long seed) {
        this.servers = servers;
        random = new RandomJson(new SplittableRandom(seed).nextLong());
        indexName = "ranking-" + seed;
    }

    public void createIndex() {
        ObjectNode properties = createObject(
                "price", createObject("type", "scaled_float", "scaling_factor", random.pickOne(1, 4, 100)),
                "quality", createObject("type", "rank_feature", "positive_score_impact", random.nextBoolean(70)));
        List.of("rank", "views", "favourites")
                .forEach(name -> properties.putObject(name).put("type", "long"));
        servers.compareRequest(
                "ranking index",
                "PUT /" + indexName,
                createObject(
                        "settings",
                        createObject("number_of_shards", 1, "number_of_replicas", 0),
                        "mappings",
                        createObject("properties", properties)));
    }

    public void compareRounds() throws IOException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            servers.compareRequest(
                    "ranking bulk",
                    "POST /" + indexName + "/_bulk",
                    round == 0 ? createPuts() : createChanges(),
                    response -> createObject("statuses", response.findValues("status")));
            servers.refreshIndex(indexName);
            for (int i = 0; i < SEARCHES_PER_ROUND; i++) {
                // OpenSearch's default pivot also counts deleted documents.
                compareSearch(createSearch(round == 0));
            }
        }
    }

    private void compareSearch(ObjectNode search) {
        // Without hits, OpenSearch compares min_score with the score before its boost.
        if (search.findValue("min_score") != null && search.get("size").asInt() == 0) {
            search.put("size", 1);
        }
        servers.compareSearch("ranking", indexName, search);
    }

    private String createPuts() {
        StringJoiner lines = new StringJoiner("\n", "", "\n");
        for (int rank = 0; rank < DOCUMENT_COUNT; rank++) {
            liveRanks.add(rank);
            lines.add(createAction("index", rank))
                    .add(createAttributes()
                            .put("rank", rank)
                            .put("views", random.nextInt(500))
                            .toString());
        }
        return lines.toString();
    }

    private String createChanges() {
        StringJoiner lines = new StringJoiner("\n", "", "\n");
        for (int i = 0; i < DOCUMENT_COUNT / 2; i++) {
            if (random.nextBoolean(10)) {
                Integer rank = random.pickElement(liveRanks);
                liveRanks.removeIf(rank::equals);
                lines.add(createAction("delete", rank));
            } else {
                lines.add(createAction("update", random.pickElement(liveRanks)))
                        .add(random.pickOne(
                                        createObject("doc", createAttributes()),
                                        createObject("script", "ctx._source.views += 7"))
                                .toString());
            }
        }
        return lines.toString();
    }

    private static String createAction(String type, int rank) {
        return createObject(type, createObject("_id", Integer.toString(rank))).toString();
    }

    private ObjectNode createAttributes() {
        return createObject(
                "favourites",
                random.nextSkewedInt(40),
                "price",
                random.maybe(80, createPrice()),
                "quality",
                random.maybe(80, (1 + random.nextInt(5000)) / 70.0));
    }

    private double createPrice() {
        return random.nextSkewedInt(8000) / 1000.0;
    }

    private ObjectNode createSearch(boolean allowsDefaultPivot) {
        ObjectNode search = createObject(
                "size",
                random.pickOne(0, 5, 40),
                "from",
                random.maybe(20, 7),
                "post_filter",
                random.maybe(15, createFilter()));
        if (random.nextBoolean(30)) {
            search.putObject("aggs")
                    .set(
                            "prices",
                            random.pickOne(
                                    createObject("stats", createObject("field", "price")),
                                    createObject("terms", createObject("field", "price", "shard_size", 1000)),
                                    createObject("histogram", createObject("field", "price", "interval", 2))));
        }
        if (random.nextBoolean(60)) {
            return search.setAll(createObject(
                    "query",
                    createQuery(2, allowsDefaultPivot),
                    "track_scores",
                    true,
                    "sort",
                    random.pickOne(List.of("rank"), List.of("price", "rank"))));
        }
        // The systems order ties differently after an update, so every score of these searches is distinct.
        search.setAll(createObject(
                "query",
                createObject(
                        "script_score",
                        createObject(
                                "query",
                                createFilter(),
                                "script",
                                createObject("source", "Math.sqrt(doc['rank'].value + 0.37)"))),
                "rescore",
                random.createList(
                        1,
                        2,
                        () -> createObject(
                                "window_size",
                                random.maybe(80, random.pickOne(1, 20, 1000)),
                                "query",
                                createObject(
                                        "rescore_query",
                                        createQuery(1, allowsDefaultPivot),
                                        "query_weight",
                                        random.maybe(50, 0.7),
                                        "rescore_query_weight",
                                        random.maybe(50, 2.5),
                                        "score_mode",
                                        random.maybe(50, random.pickOne("total", "avg")))))));
        // Where a lowered hit meets one beyond the window, the pages of OpenSearch repeat hits. RankingTest covers that
        // case.
        JsonNode rescores = search.get("rescore");
        int pageEnd = search.path("from").asInt(0) + search.path("size").asInt(0);
        if (rescores.findValuesAsString("score_mode").contains("avg")
                && rescores.valueStream()
                        .allMatch(rescore -> rescore.path("window_size").asInt(10) < pageEnd)) {
            ((ObjectNode) rescores.get(0)).put("window_size", 50);
        }
        return search;
    }

    private ObjectNode createQuery(int depth, boolean allowsDefaultPivot) {
        Supplier<ObjectNode> clauses = () -> createQuery(depth - 1, allowsDefaultPivot);
        return switch (random.nextInt(depth == 0 ? 2 : 6)) {
            case 0 -> createFilter();
            case 1 ->
                createObject(
                        "rank_feature",
                        createObject("field", "quality", "boost", random.maybe(30, 3))
                                .setAll(random.pickOne(
                                        createObject("linear", createObject()),
                                                createObject("log", createObject("scaling_factor", 4)),
                                        createObject("sigmoid", createObject("pivot", 7, "exponent", 0.6)),
                                                createObject(
                                                        "saturation",
                                                        createObject(
                                                                "pivot",
                                                                random.maybe(allowsDefaultPivot ? 20 : 100, 3))))));
            case 2 ->
                createObject(
                        "bool",
                        createObject("must", clauses.get(), "should", clauses.get(), "boost", random.maybe(30, 2)));
            case 3 ->
                createObject(
                        "function_score",
                        createObject(
                                "query",
                                clauses.get(),
                                "script_score",
                                createObject("script", createScript()),
                                "boost_mode",
                                random.pickOne("multiply", "replace", "sum")));
            default ->
                createObject(
                        "script_score",
                        createObject(
                                "query",
                                clauses.get(),
                                "script",
                                createScript(),
                                "boost",
                                random.maybe(30, 1.5),
                                "min_score",
                                random.maybe(20, 0.6137)));
        };
    }

    private ObjectNode createScript() {
        return random.nextBoolean(25)
                ? createObject(
                        "lang",
                        "expression",
                        "source",
                        "ln(prior + doc['price'].value) + doc['price'].empty",
                        "params",
                        createObject("prior", 3))
                : createObject("source", random.pickElement(SCRIPTS), "params", createObject("prior", 20.5));
    }

    private ObjectNode createFilter() {
        return switch (random.nextInt(6)) {
            case 0 -> createObject("term", createObject("price", createPrice()));
            case 1 -> createObject("terms", createObject("price", random.createList(1, 30, this::createPrice)));
            case 2 -> createObject("exists", createObject("field", random.pickOne("price", "quality")));
            default ->
                createObject(
                        "range",
                        createObject("price", createObject(random.pickOne("gt", "gte", "lt", "lte"), createPrice())));
        };
    }
}
