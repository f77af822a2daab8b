package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares one seeded sequence of requests on the indexes that have the mapping {@code index.json}. The index {@code single} has one
 * shard and no deletes, so scores and the order of ties are compared. The index {@code sharded} has an index sort, updates and
 * deletes. Not thread-safe.
 */
public final class FixedComparison {
    private static final int BULK_SIZE = 500;

    private final RestTarget oracle;
    private final RestTarget tidemark;
    private final DifferenceReport report;
    private final RandomJson random;
    private final DifferentialDocuments documents;
    private final DifferentialSearches searches;

    public FixedComparison(RestTarget oracle, RestTarget tidemark, DifferenceReport report, long seed) {
        this.oracle = oracle;
        this.tidemark = tidemark;
        this.report = report;
        random = new RandomJson(seed);
        documents = new DifferentialDocuments(random);
        searches = new DifferentialSearches(random, documents);
    }

    public void loadDocuments(String index, int startRank, int endRank) throws IOException {
        for (int start = startRank; start < endRank; start += BULK_SIZE) {
            StringBuilder lines = new StringBuilder();
            for (int rank = start; rank < start + BULK_SIZE; rank++) {
                lines.append(createObject("index", createObject("_id", "" + rank)) + "\n"
                        + documents.createDocument(rank) + "\n");
                if (index.equals("sharded") && rank >= 1000 && rank % 6 == 0) {
                    ObjectNode target = createObject("_id", "" + (rank - 1000));
                    lines.append(
                            rank % 4 == 0
                                    ? createObject("delete", target) + "\n"
                                    : createObject("update", target) + "\n"
                                            + createObject("doc", createObject("price", documents.createValue("price")))
                                            + "\n");
                }
            }
            compareRequest("bulk", "POST", "/" + index + "/_bulk", lines.toString());
            tidemark.execute(RestRequest.create("POST", "/" + index + "/_refresh"))
                    .requireJson();
        }
    }

    public void compareOddWrites(int startRank, int endRank) throws IOException {
        for (int i = startRank; i < endRank; i++) {
            compareRequest(
                    "write",
                    "PUT",
                    "/writes/_doc/odd" + i,
                    documents.createOddDocument().toString());
        }
    }

    public void compareUpdates() throws IOException {
        for (int i = 0; i < 300; i++) {
            // Each id is written within one run of ten requests, of which only the last may delete it.
            String id = "id" + i / 10;
            ObjectNode change = createObject(
                    "stock", random.nextInt(2), "seller", random.maybe(30, createObject("age", random.nextInt(2))));
            switch (i % 10 == 9 ? random.nextInt(5) : 1 + random.nextInt(4)) {
                case 0 -> compareRequest("write", "DELETE", "/writes/_doc/" + id, "");
                case 1 ->
                    compareRequest(
                            "write",
                            "PUT",
                            "/writes/" + random.pickOne("_create/", "_doc/") + id,
                            documents.createDocument(i).toString());
                default ->
                    compareRequest(
                            "write",
                            "POST",
                            "/writes/_update/" + id,
                            createObject(
                                            "doc",
                                            change,
                                            random.pickOne("doc_as_upsert", "detect_noop"),
                                            random.maybe(40, true))
                                    .toString());
            }
        }
    }

    /** Sort values and distances reveal how each odd value was indexed. */
    public void compareWrittenValues() throws IOException {
        compareRequest("write", "POST", "/writes/_refresh", "");
        for (String field : List.of(
                "brand",
                "rank",
                "stock",
                "price",
                "rating",
                "sold",
                "created",
                "day",
                "seller.age",
                "checked.value",
                "location")) {
            Object column =
                    field.equals("location") ? createObject("_geo_distance", createObject(field, "0,0")) : field;
            compareRequest(
                    "search",
                    "POST",
                    "/writes/_search",
                    createObject(
                                    "size",
                                    1000,
                                    "query",
                                    createObject("exists", createObject("field", field)),
                                    "sort",
                                    List.of(column, "_id"))
                            .toString());
        }
    }

    public void compareFixedRequests() throws IOException {
        for (String line : readResource("requests.txt")
                .lines()
                .filter(text -> !text.startsWith("#"))
                .toList()) {
            boolean differs = line.startsWith("differs ");
            String[] parts = (line.substring(differs ? "differs 400 ".length() : 0) + " ").split(" ", 3);
            String body = parts[2].strip().replace("\\n", "\n");
            if (differs) {
                report.countRequest("deliberate difference");
                int status = ReadRetries.executeRequest(tidemark, RestRequest.create(parts[0], parts[1], body))
                        .status();
                if (!line.startsWith("differs " + status)) {
                    report.addDifference("status " + status + " <- " + line);
                }
            } else {
                compareRequest("fixed", parts[0], parts[1], body);
            }
        }
    }

    public void compareSearches(int countPerIndex) throws IOException {
        for (int i = 0; i < countPerIndex; i++) {
            compareSearch("single", true);
            compareSearch("sharded", false);
            compareOtherRead();
        }
    }

    private void compareSearch(String index, boolean scored) throws IOException {
        ObjectNode search = searches.createSearch(scored);
        String path = "/" + index + "/_search" + random.pickOne("", "?typed_keys=true");
        JsonNode hits = compareRequest("search", "POST", path, search.toString())
                .path("hits")
                .path("hits");
        // OpenSearch can fail with status 500 if the first value of search_after is null.
        if (hits.path(hits.size() - 1).has("sort")
                && random.nextInt(3) == 0
                && !hits.get(hits.size() - 1).at("/sort/0").isNull()) {
            search.set("search_after", hits.get(hits.size() - 1).get("sort")).remove(List.of("from", "aggs"));
            compareRequest("search_after", "POST", path, search.toString());
        }
    }

    private void compareOtherRead() throws IOException {
        switch (random.nextInt(12)) {
            case 0 ->
                compareRequest(
                        "count",
                        "POST",
                        "/sharded/_count",
                        createObject("query", searches.createQuery(2)).toString());
            case 1 ->
                compareRequest(
                        "get",
                        "GET",
                        "/sharded/_doc/" + random.nextInt(13_000)
                                + random.pickOne("", "?_source=false", "?_source_includes=s*&_source_excludes=sold"),
                        "");
            case 2 ->
                compareRequest(
                        "mget",
                        "POST",
                        "/sharded/_mget",
                        createObject(
                                        "docs",
                                        random.createList(
                                                1,
                                                8,
                                                () -> createObject(
                                                        "_id",
                                                        "" + random.nextInt(13_000),
                                                        "_source",
                                                        random.maybe(50, searches.createSourceFilter()))))
                                .toString());
            case 3 ->
                compareRequest(
                        "msearch",
                        "POST",
                        "/sharded/_msearch?typed_keys=true",
                        "{}\n" + searches.createSearch(false) + "\n{\"index\":\"single\"}\n"
                                + searches.createSearch(true) + "\n");
            default -> {}
        }
    }

    /** Records any difference, and returns OpenSearch's response. */
    private JsonNode compareRequest(String kind, String method, String path, String body) throws IOException {
        // Tidemark's terms aggregations are exact, and OpenSearch's are with a shard_size over the number of terms.
        String oracleBody = body.replaceAll("(\"(?:a|b|inner)\":\\{\"terms\":\\{)\"", "$1\"shard_size\":20000,\"");
        var pending = oracle.send(RestRequest.create(method, path, oracleBody));
        RestResponse actual = ReadRetries.executeRequest(tidemark, RestRequest.create(method, path, body));
        RestResponse expected = pending.join();
        report.countRequest(kind + (expected.isSuccessful() ? "" : " (error)"));
        Optional<String> bodyDifference =
                ResponseComparison.findDifference("", expected.parseJson(), actual.parseJson());
        if (bodyDifference.isPresent()
                && actual.isSuccessful()
                && isReferenceResponse(kind, path, body, actual.parseJson())) {
            report.countRequest("wrong shortcut of OpenSearch");
            return actual.parseJson();
        }
        bodyDifference
                .or(() -> Optional.of("status").filter(_ -> expected.status() != actual.status()))
                .ifPresent(difference -> report.addDifference(difference + " <- " + method + " " + path + " "
                        + body.substring(0, Math.min(body.length(), 2000)).replace("\n", "\\n")
                        + (expected.isSuccessful() ? "" : " | " + expected.describe())
                        + (actual.isSuccessful() ? "" : " | " + actual.describe())));
        return expected.parseJson();
    }

    /** Depending on the timing of its shards, OpenSearch sometimes skips the best hit of a sorted search. */
    private boolean isReferenceResponse(String kind, String path, String body, JsonNode actual) throws IOException {
        String indexName = path.split("/", -1)[1];
        String parameters = path.contains("?") ? path.substring(path.indexOf('?')) : "";
        if (!kind.equals("msearch")) {
            return kind.startsWith("search")
                    && ReferenceSearch.matchesReference(oracle, indexName, parameters, body, actual);
        }
        List<String> lines = body.lines().toList();
        boolean matches = true;
        for (int i = 0; i < lines.size(); i += 2) {
            ObjectNode response = (ObjectNode) actual.required("responses").required(i / 2);
            matches &= response.remove("status").asInt() == 200
                    && ReferenceSearch.matchesReference(
                            oracle,
                            Json.MAPPER.readTree(lines.get(i)).path("index").asString(indexName),
                            parameters,
                            lines.get(i + 1),
                            response);
        }
        return matches;
    }

    public static String readResource(String name) throws IOException {
        try (InputStream input = FixedComparison.class.getResourceAsStream("/differential/" + name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
