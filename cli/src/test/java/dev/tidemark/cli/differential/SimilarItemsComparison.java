package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares {@code more_like_this}, and fields with {@code path_hierarchy} and {@code dictionary_decompounder}, on one seed. */
public final class SimilarItemsComparison {
    private static final int DOCUMENT_COUNT = 240;
    private static final int WORD_COUNT = 40;
    private static final int SEARCH_COUNT = 60;
    private static final List<String> PARTS = List.of("winter", "jacke", "kinder", "kind", "schuh", "ski", "s");

    private final ServerPair servers;
    private final RandomJson random;
    private final String indexName;

    public SimilarItemsComparison(ServerPair servers, long seed) {
        this.servers = servers;
        random = new RandomJson(new SplittableRandom(seed).nextLong());
        indexName = "similar-" + seed;
    }

    public void createIndex() {
        ObjectNode pathTokenizer = createObject(
                "type",
                "path_hierarchy",
                "replacement",
                random.maybe(30, ">"),
                "skip",
                random.maybe(30, 1),
                "reverse",
                random.maybe(30, true));
        ObjectNode decompounder = createObject(
                "type",
                "dictionary_decompounder",
                "word_list",
                PARTS,
                "min_word_size",
                random.maybe(30, 9),
                "min_subword_size",
                random.maybe(30, 4),
                "max_subword_size",
                random.maybe(30, 5),
                "only_longest_match",
                random.maybe(50, true));
        ObjectNode analysis = createObject(
                "tokenizer", createObject("path", pathTokenizer),
                "filter", createObject("parts", decompounder),
                "analyzer",
                        createObject(
                                "path",
                                createObject("tokenizer", "path"),
                                "compound",
                                createObject("tokenizer", "standard", "filter", List.of("lowercase", "parts"))));
        ObjectNode properties = createObject(
                "rank", createObject("type", "long"),
                "title", createObject("type", "text"),
                "body", createObject("type", "text"),
                "brand", createObject("type", "keyword"),
                "path",
                        createObject(
                                "type", "text", "analyzer", "path", "search_analyzer", random.maybe(50, "keyword")),
                "compound", createObject("type", "text", "analyzer", "compound"));
        servers.compareRequest(
                "similar index",
                "PUT /" + indexName,
                createObject(
                        "settings", createObject("number_of_shards", 1, "number_of_replicas", 0, "analysis", analysis),
                        "mappings", createObject("dynamic", "strict", "properties", properties)));
    }

    public void compareRounds() throws IOException {
        StringJoiner lines = new StringJoiner("\n", "", "\n");
        for (int rank = 0; rank < DOCUMENT_COUNT; rank++) {
            lines.add(createObject("index", createObject("_id", Integer.toString(rank)))
                            .toString())
                    .add(createObject(
                                    "rank",
                                    rank,
                                    "title",
                                    createField(rank, 2),
                                    "body",
                                    createField(rank, 4),
                                    "brand",
                                    "b" + random.nextSkewedInt(9),
                                    "path",
                                    createPath(),
                                    "compound",
                                    createCompounds())
                            .toString());
        }
        servers.compareRequest(
                "similar bulk",
                "POST /" + indexName + "/_bulk",
                lines,
                response -> createObject("statuses", response.findValues("status")));
        servers.refreshIndex(indexName);
        for (int i = 0; i < SEARCH_COUNT; i++) {
            compareQuery("more_like_this", createLikeQuery());
            if (i % 3 == 0) {
                String name = random.pickOne("path", "compound");
                String text = name.equals("path") ? createPath() : createCompounds();
                servers.compareRequest(
                        name + " analysis",
                        "POST /" + indexName + "/_analyze",
                        createObject("analyzer", name, "text", text),
                        SimilarItemsComparison::removeTokenTypes);
                compareQuery(
                        name,
                        createObject(
                                "match",
                                createObject(
                                        name, createObject("query", text, "operator", random.pickOne("or", "and")))));
            }
        }
    }

    /** Lucene 10.6 gives the parts of a compound the type "subword", unlike OpenSearch's version. */
    private static JsonNode removeTokenTypes(JsonNode response) {
        response.path("tokens").forEach(token -> ((ObjectNode) token).remove("type"));
        return response;
    }

    private void compareQuery(String kind, ObjectNode query) {
        servers.compareSearch(
                kind,
                indexName,
                createObject(
                        "query",
                        query,
                        "size",
                        DOCUMENT_COUNT,
                        "_source",
                        false,
                        "track_scores",
                        true,
                        "sort",
                        "rank"));
    }

    /** Each word is in another number of documents, because the systems select among terms of equal weight differently. */
    private String createField(int rank, int documentsPerWord) {
        StringJoiner words = new StringJoiner(" ");
        IntStream.range(0, WORD_COUNT)
                .filter(word -> (rank + 37 * word) % DOCUMENT_COUNT < documentsPerWord * (word + 1))
                .forEach(word -> random.createList(1, 3, () -> words.add("w" + word)));
        return words.toString();
    }

    private String createPath() {
        return random.pickOne("", "/")
                + String.join("/", random.createList(1, 4, () -> random.pickOne("home", "garden", "tools", "a b", "")));
    }

    private String createCompounds() {
        return String.join(
                " ",
                random.createList(
                        1, 2, () -> String.join("", random.createList(1, 3, () -> random.pickElement(PARTS)))));
    }

    private ObjectNode createLikeQuery() {
        List<Object> likes = random.createList(1, 3, this::createLike);
        // OpenSearch ignores a document in unlike unless like has one too.
        Object unlike = likes.stream().allMatch(String.class::isInstance) ? "w39 w38 w20" : createLike();
        List<String> fields =
                random.pickOne(List.of("body"), List.of("title", "body"), List.of("body", "brand", "absent"));
        return createObject(
                "more_like_this",
                createObject(
                        "fields", fields,
                        "like", likes.size() == 1 ? likes.getFirst() : likes,
                        "unlike", random.maybe(20, unlike),
                        "min_term_freq", random.maybe(70, 1),
                        "min_doc_freq", random.maybe(40, random.nextInt(40)),
                        "max_doc_freq", random.maybe(30, 30 + random.nextInt(100)),
                        "max_query_terms", random.maybe(60, 1 + random.nextInt(12)),
                        "min_word_length", random.maybe(15, 3),
                        "max_word_length", random.maybe(10, 2),
                        "stop_words", random.maybe(20, List.of("w39", "w30")),
                        "minimum_should_match", random.maybe(50, random.pickOne("0", "2", "70%", "-1")),
                        "boost_terms", random.maybe(30, 1.5),
                        "include", random.maybe(30, true),
                        "boost", random.maybe(20, 2)));
    }

    private Object createLike() {
        String text = String.join(" ", random.createList(1, 40, () -> "W" + random.nextInt(WORD_COUNT + 3)));
        return switch (random.nextInt(5)) {
            case 0, 1 -> text;
            case 2 -> createObject("doc", createObject(random.pickOne("title", "body"), text));
            default ->
                createObject(
                        "_index",
                        random.maybe(50, indexName),
                        "_id",
                        Integer.toString(random.nextInt(DOCUMENT_COUNT + 20)));
        };
    }
}
