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

/** Compares the matches and scores of {@code nested} queries on one seed, between updates, deletes and deletes by query. */
public final class NestedComparison {
    private static final int DOCUMENT_COUNT = 400;
    private static final int ROUND_COUNT = 3;
    private static final int SEARCHES_PER_ROUND = 70;
    private static final List<String> WORDS = List.of("red", "dark", "blue", "wool", "the", "coats", "coat", "green");

    private final ServerPair servers;
    private final RandomJson random;
    private final String indexName;
    private final ObjectNode definition;

    public NestedComparison(ServerPair servers, long seed) {
        this.servers = servers;
        random = new RandomJson(new SplittableRandom(seed).nextLong());
        indexName = "nested-" + seed;
        ObjectNode variantFields = createObject(
                "size", createObject("type", "keyword", "normalizer", random.maybe(50, "lowercase")),
                "stock", createObject("type", "boolean"),
                "price", createObject("type", random.pickOne("long", "float"), "index", random.nextBoolean(70)),
                "since", createObject("type", "date", "doc_values", random.nextBoolean(70)),
                "shop", createObject("properties", createObject("place", createObject("type", "geo_point"))),
                "color",
                        createObject(
                                "type", "text",
                                "analyzer", random.pickOne("standard", "english"),
                                "norms", random.nextBoolean(80),
                                "fields", createObject("raw", createObject("type", "keyword", "ignore_above", 12))));
        definition = createObject(
                "settings",
                createObject("number_of_shards", 1, "number_of_replicas", 0),
                "mappings",
                createObject(
                        "properties",
                        createObject(
                                "rank", createObject("type", "long"),
                                "variants",
                                        createObject(
                                                "type",
                                                "nested",
                                                "dynamic",
                                                random.maybe(50, false),
                                                "properties",
                                                variantFields))));
    }

    public void createIndex() {
        servers.compareRequest("nested index", "PUT /" + indexName, definition);
    }

    public void compareRounds() throws IOException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            servers.compareRequest(
                    "nested bulk",
                    "POST /" + indexName + "/_bulk",
                    createWrites(round == 0),
                    response -> createObject("statuses", response.findValues("status")));
            servers.refreshIndex(indexName);
            if (round > 0) {
                ObjectNode filter = createObject("range", createObject("rank", createObject("lt", 30 * round)));
                servers.compareRequest(
                        "nested delete by query",
                        "POST /" + indexName + "/_delete_by_query?refresh=true",
                        createObject(
                                "query",
                                createObject("bool", createObject("filter", filter, "must_not", createNested()))),
                        response -> createObject("deleted", response.get("deleted")));
                copyLiveDocuments();
            }
            for (int i = 0; i < SEARCHES_PER_ROUND; i++) {
                servers.compareSearch("nested", indexName, createSearch());
            }
        }
    }

    /** OpenSearch's statistics also count deleted documents, so it gets a new index of the live ones. */
    private void copyLiveDocuments() throws IOException {
        StringJoiner lines = new StringJoiner("\n", "", "\n");
        for (JsonNode hit : sendToOracle("POST /" + indexName + "/_search", createObject("size", DOCUMENT_COUNT))
                .at("/hits/hits")) {
            lines.add(createObject("index", createObject("_id", hit.get("_id"))).toString())
                    .add(hit.get("_source").toString());
        }
        sendToOracle("DELETE /" + indexName, "");
        sendToOracle("PUT /" + indexName, definition);
        sendToOracle("POST /" + indexName + "/_bulk", lines);
        servers.refreshIndex(indexName);
    }

    private JsonNode sendToOracle(String requestLine, Object body) throws IOException {
        return ServerPair.sendRequest(servers.oracle(), requestLine, body).requireJson();
    }

    /** Only the first round creates documents, because Tidemark refuses a write to a deleted id. */
    private String createWrites(boolean createsDocuments) {
        StringJoiner lines = new StringJoiner("\n", "", "\n");
        for (int rank = 0; rank < DOCUMENT_COUNT; rank++) {
            ObjectNode target = createObject("_id", Integer.toString(rank));
            if (createsDocuments) {
                lines.add(createObject("index", target).toString())
                        .add(createObject("rank", rank, "variants", random.maybe(90, createVariants()))
                                .toString());
            } else if (rank >= DOCUMENT_COUNT / 4 && random.nextBoolean(40)) {
                // Were the field not nested, the second change would be an attribute update of a single object.
                Object variants = random.pickOne(createVariants(), createObject("price", random.nextInt(50)));
                lines.add(createObject("update", target).toString())
                        .add(createObject("doc", createObject("variants", variants))
                                .toString());
            }
        }
        return lines.toString();
    }

    private Object createVariants() {
        if (random.nextBoolean(3)) {
            return random.pickOne("M", List.of(createObject("price", "many")), List.of(createObject("shop", 1)));
        }
        List<Object> variants = new ArrayList<>(random.createList(0, 5, this::createVariant));
        if (random.nextBoolean(10)) {
            variants.add(random.pickOne(null, createObject(), List.of(createVariant(), createVariant())));
        }
        return random.nextBoolean(25) ? createVariant() : variants;
    }

    private ObjectNode createVariant() {
        int percent = random.nextBoolean(10) ? 10 : 85;
        return createObject(
                "size", random.maybe(percent, createValues(this::createSize)),
                "stock", random.maybe(percent, createValues(() -> random.nextBoolean(60))),
                "price", random.maybe(percent, createValues(() -> random.nextInt(50))),
                "since", random.maybe(percent, createValues(this::createDate)),
                "shop.place", random.maybe(percent, createPoint()),
                "color", random.maybe(percent, createValues(() -> createText(0, 5))),
                "unmapped", random.maybe(10, random.pickOne(7, List.of())));
    }

    private Object createValues(Supplier<Object> values) {
        return random.nextBoolean(80) ? values.get() : random.createList(0, 3, values);
    }

    private String createSize() {
        return random.pickOne("S", "M", "m", "L", "XL", "XXL");
    }

    private String createDate() {
        return "2026-01-" + (10 + random.nextInt(20));
    }

    private String createPoint() {
        return random.nextInt(10) + "," + random.nextInt(10);
    }

    private String createText(int minWordCount, int maxWordCount) {
        return String.join(" ", random.createList(minWordCount, maxWordCount, () -> random.pickElement(WORDS)));
    }

    private ObjectNode createSearch() {
        ObjectNode query = random.nextBoolean(60)
                ? createNested()
                : createObject(
                        "bool",
                        createObject(
                                random.pickOne("must", "filter", "should"),
                                createNested(),
                                random.pickOne("must_not", "should"),
                                List.of(createNested()),
                                "boost",
                                random.maybe(20, 2)));
        return createObject(
                "query",
                query,
                "size",
                random.pickOne(0, 10, DOCUMENT_COUNT),
                "_source",
                false,
                "track_scores",
                true,
                "sort",
                "rank");
    }

    private ObjectNode createNested() {
        return createObject(
                "nested",
                createObject(
                        "path", "variants",
                        "query", createQuery(2),
                        "score_mode", random.maybe(70, random.pickOne("avg", "sum", "max", "min", "none")),
                        "boost", random.maybe(20, 1.5)));
    }

    private ObjectNode createQuery(int depth) {
        Supplier<List<ObjectNode>> clauses = () -> random.createList(1, 3, () -> createQuery(depth - 1));
        return switch (depth == 0 ? 0 : random.nextInt(7)) {
            case 0, 1 -> createLeaf();
            case 2 -> createObject("constant_score", createObject("filter", createQuery(depth - 1), "boost", 3));
            case 3 ->
                createObject("dis_max", createObject("queries", clauses.get(), "tie_breaker", random.maybe(50, 0.3)));
            default ->
                createObject(
                        "bool",
                        createObject(
                                "must", random.maybe(50, clauses.get()),
                                "filter", random.maybe(25, clauses.get()),
                                "should", random.maybe(45, clauses.get()),
                                "must_not", random.maybe(30, createQuery(depth - 1)),
                                "minimum_should_match", random.maybe(15, "50%")));
        };
    }

    private ObjectNode createLeaf() {
        String bound = random.pickOne("gt", "gte", "lt", "lte");
        return switch (random.nextInt(16)) {
            case 0, 1 -> createFieldQuery("term", "size", createSize());
            case 2 -> createFieldQuery("term", "stock", random.nextBoolean(60));
            case 3 -> createFieldQuery("terms", "size", List.of(createSize(), "L", "none"));
            case 4 -> createFieldQuery("terms", "price", random.createList(1, 20, () -> random.nextInt(50)));
            case 5 -> createFieldQuery("range", "price", createObject(bound, random.nextInt(50)));
            case 6 -> createFieldQuery("range", "since", createObject(bound, createDate()));
            case 7 -> createFieldQuery("terms", "since", random.createList(2, 25, this::createDate));
            case 8 -> createFieldQuery("range", "color.raw", createObject(bound, createText(1, 1)));
            case 9 -> createFieldQuery("prefix", random.pickOne("color", "color.raw"), random.pickOne("c", "re"));
            case 10 ->
                createFieldQuery(
                        "match",
                        "color",
                        createObject("query", createText(1, 3), "operator", random.pickOne("or", "and")));
            case 11 -> createFieldQuery("match_phrase", "color", createText(2, 3));
            case 12 ->
                createObject(
                        "multi_match",
                        createObject(
                                "query",
                                createText(1, 2),
                                "fields",
                                List.of("variants.color^2", "variants.color.raw")));
            case 13 ->
                createObject("geo_distance", createObject("distance", "430km", "variants.shop.place", createPoint()));
            case 14 ->
                createObject(
                        "exists",
                        createObject(
                                "field",
                                "variants" + random.pickOne("", ".size", ".stock", ".price", ".color", ".shop.place")));
            default ->
                random.pickOne(
                        createObject("match_all", createObject()), createObject("term", createObject("rank", 3)));
        };
    }

    private static ObjectNode createFieldQuery(String type, String fieldName, Object value) {
        return createObject(type, createObject("variants." + fieldName, value));
    }
}
