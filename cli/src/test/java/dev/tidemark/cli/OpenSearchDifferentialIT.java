package dev.tidemark.cli;

import static dev.tidemark.cli.differential.RandomJson.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.differential.DifferenceReport;
import dev.tidemark.cli.differential.DifferentialDocuments;
import dev.tidemark.cli.differential.DifferentialSearches;
import dev.tidemark.cli.differential.GeneratedComparison;
import dev.tidemark.cli.differential.RandomJson;
import dev.tidemark.cli.differential.ReferenceSearch;
import dev.tidemark.cli.differential.ResponseComparison;
import dev.tidemark.core.Json;
import dev.tidemark.rig.audit.DiskFaults;
import dev.tidemark.rig.client.Credentials;
import dev.tidemark.rig.client.RestClient;
import dev.tidemark.rig.client.RestRequest;
import dev.tidemark.rig.client.RestResponse;
import dev.tidemark.rig.client.RestTarget;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.rig.local.OpenSearchProcess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends the same seeded requests to Tidemark and to OpenSearch, and compares the responses. The index {@code single}
 * has one shard and no deletes, so scores and the order of ties are compared. The index {@code sharded} has an index
 * sort, updates and deletes, and is spread over three nodes. Each {@link GeneratedComparison} adds an index whose
 * mappings and analyzers also come from a seed.
 */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_OPENSEARCH_HOME", matches = ".+")
class OpenSearchDifferentialIT {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int GENERATED_INDEX_COUNT = Integer.getInteger("differential.indexes", 12);
    private static final int INDEX_BATCH_SIZE = 12;
    private static final int THREAD_COUNT = 4;
    private static final int SEARCH_COUNT_PER_INDEX = 2200;
    private static final int SHARD_COUNT = 8;
    private static final int BULK_SIZE = 500;

    private final RandomJson random = new RandomJson(SEED);
    private final DifferentialDocuments documents = new DifferentialDocuments(random);
    private final DifferentialSearches searches = new DifferentialSearches(random, documents);

    private long nextIndexSeed = SEED;
    private DifferenceReport report;
    private RestTarget oracle;
    private RestTarget tidemark;

    @Test
    void matchesOpenSearch() throws Exception {
        Path reportDirectory = TestCluster.createEmptyDirectory("differential-report");
        report = new DifferenceReport(reportDirectory);
        try (var process = new OpenSearchProcess(
                        Path.of(System.getenv("TIDEMARK_OPENSEARCH_HOME")),
                        reportDirectory.resolve("opensearch.log"),
                        Map.of("search.max_aggregation_rewrite_filters", "0"),
                        List.of("-Xmx1g"));
                var cluster = TestCluster.start(
                        "differential",
                        LocalClusterSpec.builder()
                                .regionCount(1)
                                .replicaCount(0)
                                .indexNodeCount(3)
                                .enableAssertions());
                var client = new RestClient(1, Credentials.NONE)) {
            oracle = client.openTarget(process.awaitAddress());
            tidemark = cluster.getTarget(TestCluster.HOME);
            createIndex(cluster, "single", createObject("number_of_shards", 1));
            createIndex(
                    cluster,
                    "sharded",
                    createObject("number_of_shards", 5, "sort.field", "created", "sort.order", "desc"));
            createIndex(cluster, "writes", createObject("number_of_shards", 2));
            // The searches read both flushed segments and segments in memory.
            loadDocuments("single", 0, 2000);
            loadDocuments("sharded", 0, 10_000);
            compareWrites();
            awaitFlushes(cluster);
            loadDocuments("sharded", 10_000, 12_000);
            loadDocuments("single", 2000, 3000);
            oracle.execute(RestRequest.create("POST", "/single,sharded/_refresh"))
                    .requireJson();
            List<GeneratedComparison> batch = createGeneratedIndexes();
            compareFixedRequests();
            for (int i = 0; i < SEARCH_COUNT_PER_INDEX; i++) {
                compareSearch("single", true);
                compareSearch("sharded", false);
                compareOtherRead();
            }
            while (!batch.isEmpty()) {
                List<GeneratedComparison> nextBatch = createGeneratedIndexes();
                runInParallel(batch, GeneratedComparison::compareSearches);
                batch = nextBatch;
                report.writeFiles();
            }
            ElasticdumpCopy.assertRoundTrip(
                    new ElasticdumpCopy.Server(oracle, process.awaitAddress()),
                    new ElasticdumpCopy.Server(
                            tidemark,
                            cluster.getProcesses()
                                    .getEndpoints()
                                    .getRegion(TestCluster.HOME)
                                    .gateways()
                                    .getFirst()),
                    "single");
        } finally {
            report.writeFiles();
        }
        List<String> differences = report.listDifferences();
        assertThat(differences.stream().limit(10))
                .as("first of %d differences with seed %d; see %s", differences.size(), SEED, reportDirectory)
                .isEmpty();
    }

    /** Creates indexes ahead of their searches, so that their first documents are flushed by then. */
    private List<GeneratedComparison> createGeneratedIndexes() throws Exception {
        List<GeneratedComparison> batch = new ArrayList<>();
        while (batch.size() < INDEX_BATCH_SIZE && nextIndexSeed < SEED + GENERATED_INDEX_COUNT) {
            batch.add(new GeneratedComparison(oracle, tidemark, report, nextIndexSeed++));
        }
        runInParallel(batch, GeneratedComparison::createIndex);
        return batch;
    }

    private static void runInParallel(List<GeneratedComparison> batch, IOConsumer<GeneratedComparison> step)
            throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Future<?>> results = new ArrayList<>();
            for (GeneratedComparison comparison : batch) {
                results.add(threads.submit(() -> {
                    step.accept(comparison);
                    return null;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
    }

    private void createIndex(TestCluster cluster, String name, ObjectNode settings) throws IOException {
        ObjectNode body = (ObjectNode) Json.MAPPER.readTree(readResource("index.json"));
        body.withObjectProperty("settings").put("number_of_replicas", 0).setAll(settings);
        cluster.createIndex(name, body.toString());
        // One segment keeps OpenSearch's doc ids, which break its ties, in the order of the writes.
        body.withObjectProperty("settings").put("refresh_interval", -1);
        oracle.executeWithRetries(RestRequest.create("PUT", "/" + name, body), TestCluster.TIMEOUT)
                .requireJson();
    }

    /** Writes to another index meanwhile, because a replica flushes its buffer only at a tick. */
    private static void awaitFlushes(TestCluster cluster) throws IOException {
        cluster.createIndex("ticks", "{}");
        TestCluster.waitFor("a segment in each shard").until(() -> {
            cluster.execute(TestCluster.HOME, "PUT", "/ticks/_doc/1", "{}");
            return DiskFaults.listFiles(cluster.getProcesses().getDirectory().resolve("data")).stream()
                            .filter(file -> file.toString().endsWith(".si"))
                            .map(file -> file.getParent().getParent())
                            .distinct()
                            .count()
                    >= SHARD_COUNT;
        });
        cluster.execute(TestCluster.HOME, "DELETE", "/ticks", "");
    }

    private void loadDocuments(String index, int startRank, int endRank) throws IOException {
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

    private void compareWrites() throws IOException {
        for (int i = 0; i < 700; i++) {
            compareRequest(
                    "write",
                    "PUT",
                    "/writes/_doc/odd" + i,
                    documents.createOddDocument().toString());
        }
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
        compareRequest("write", "POST", "/writes/_refresh", "");
        // Sort values and distances reveal how each odd value was indexed.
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

    private void compareFixedRequests() throws IOException {
        for (String line : readResource("requests.txt")
                .lines()
                .filter(text -> !text.startsWith("#"))
                .toList()) {
            boolean differs = line.startsWith("differs ");
            String[] parts = (line.substring(differs ? "differs 400 ".length() : 0) + " ").split(" ", 3);
            String body = parts[2].strip().replace("\\n", "\n");
            if (differs) {
                report.countRequest("deliberate difference");
                int status = tidemark.execute(RestRequest.create(parts[0], parts[1], body))
                        .status();
                if (!line.startsWith("differs " + status)) {
                    report.addDifference("status " + status + " <- " + line);
                }
            } else {
                compareRequest("fixed", parts[0], parts[1], body);
            }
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
        RestResponse actual = tidemark.execute(RestRequest.create(method, path, body));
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

    private static String readResource(String name) throws IOException {
        try (InputStream input = OpenSearchDifferentialIT.class.getResourceAsStream("/differential/" + name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
