package dev.tidemark.rig.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants defects in the responses of a mock gateway, for the checks that are made while recording. */
class ResponseCheckTest {
    private static final Read.Query SEARCH = new Read.Query(Read.Kind.SEARCH, 0, 0, Read.NONE, Read.NONE);
    private static final String ROLLBACK_REQUEST = "POST /items/_rebuild/_rollback?region=eu";
    private static final String SEARCH_RESPONSE = """
            {"hits": {"total": {"value": 1}, "hits": [{"_id": "3", "_score": 4.0, "_version": 2, "_seq_no": 9,
              "_source": %s}]}, "aggregations": {"tokens": {"count": 1, "sum": 7.0}},
             "_replication": {"region": "eu", "watermark": 9, "generation": 1, "lag_ms": 5, "stale": false}}
            """.formatted(AuditIndex.createSource(3, 7, 6, 0));

    private final Recorder recorder = new Recorder();
    private final RestClient client = new RestClient(1, Credentials.NONE);
    private HttpServer server;
    private Gateway gateway;
    private volatile int status = 200;
    private volatile String body = "";
    private final Map<String, String> bodiesByRequestLine = new ConcurrentHashMap<>();
    private final List<String> requestLines = new CopyOnWriteArrayList<>();

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                String requestLine = exchange.getRequestMethod() + " " + exchange.getRequestURI();
                requestLines.add(requestLine);
                exchange.getResponseHeaders().add("X-Tidemark-Watermark", "9");
                exchange.getResponseHeaders().add("X-Tidemark-Generation", "1");
                exchange.getResponseHeaders().add("X-Tidemark-Lag-Ms", "5");
                exchange.getResponseHeaders().add("X-Tidemark-Stale", "false");
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody()
                        .write(bodiesByRequestLine
                                .getOrDefault(requestLine, body)
                                .getBytes(UTF_8));
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        gateway = new Gateway("eu", url.toString(), client.openTarget(url));
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.stop(0);
    }

    @Test
    void recordsAValidSearch() {
        body = SEARCH_RESPONSE;

        Read read = new ReadClient(recorder, "items").sendRead(gateway, SEARCH);

        assertThat(read.content().documents().get(3)).isEqualTo(new DocumentState(true, 2, 9, 7, 6, 0));
        assertThat(read.content().layoutMask()).isEqualTo(4);
        assertViolations();
    }

    @ParameterizedTest
    @CsvSource({
        "'\"watermark\": 9', '\"watermark\": 8'",
        "'\"eu\"', '\"ap\"'",
        "_replication, other",
        "'\"value\": 1', '\"value\": 2'",
        "'\"sum\": 7.0', '\"sum\": 6.0'",
        "'\"_id\": \"3\"', '\"_id\": \"19\"'",
        "m0 m1, m0 m9",
        "'{\"hits', hits"
    })
    void reportsAnInconsistentSearch(String validText, String defectiveText) {
        body = SEARCH_RESPONSE.replace(validText, defectiveText);
        new ReadClient(recorder, "items").sendRead(gateway, SEARCH);
        assertViolations(Promise.RESPONSE_FORMAT);
    }

    @Test
    void reportsAnUndocumentedWriteStatus() {
        status = 500;
        new WriteClient(recorder, "items").sendSingle(gateway, new Operation(1, 0, Operation.Kind.INDEX, 0), false);
        assertViolations(Promise.RESPONSE_FORMAT);
    }

    @Test
    void reportsBulkItemsOutOfOrder() {
        body = """
                {"items": [{"index": {"status": 201, "_seq_no": 6}}, {"index": {"status": 201, "_seq_no": 5}}]}""";
        List<Operation> operations =
                List.of(new Operation(1, 0, Operation.Kind.INDEX, 0), new Operation(2, 1, Operation.Kind.INDEX, 0));
        new WriteClient(recorder, "items").sendBulk(gateway, operations);
        assertViolations(Promise.WRITE_ORDER);
    }

    @Test
    void reportsAnInconsistentReplica() {
        body = "{\"clean\": false, \"replicas\": [{\"state\": \"inconsistent\"}]}";
        createAdmin().findVerifyProblem(Duration.ofSeconds(30));
        assertViolations(Promise.CONVERGENCE);
    }

    @Test
    void findsAnUnrecoveredCluster() {
        body = "{\"status\": \"yellow\", \"state\": \"building\", \"clean\": false}";
        assertThat(createAdmin().findUnhealthyGateway()).contains("not green");
        assertThat(createAdmin().findUnfinishedRebuild()).contains("has not ended");
        assertThat(createAdmin().findVerifyProblem(Duration.ofSeconds(30))).contains("not clean");
    }

    @Test
    void rollsBackARegionOnceAndRecordsBothLayouts() {
        recorder.layoutsByGeneration.put(1L, 0);
        IndexAdmin admin = createAdmin();
        bodiesByRequestLine.put("GET /items/_rebuild", formatActiveRebuild(1));
        bodiesByRequestLine.put("POST /items/_rebuild", "{\"generation\": 2}");
        bodiesByRequestLine.put(ROLLBACK_REQUEST, "{\"generation\": 3}");
        body = "{\"acknowledged\": true}";
        admin.advanceRebuild();
        bodiesByRequestLine.put("GET /items/_rebuild", formatActiveRebuild(2));
        requestLines.clear();

        admin.advanceRegionRollback();
        bodiesByRequestLine.put("GET /items/_rebuild", formatActiveRebuild(4));
        admin.advanceRegionRollback();
        admin.advanceRegionRollback();

        assertThat(recorder.layoutsByGeneration).isEqualTo(Map.of(1L, 0, 2L, 1, 3L, 0, 4L, 1));
        assertThat(requestLines)
                .filteredOn(request -> request.startsWith("POST"))
                .containsExactly(ROLLBACK_REQUEST, "POST /items/_rebuild/_cutover?region=eu");
        assertViolations();
    }

    @Test
    void reportsARegionRollbackToALowerGeneration() {
        body = formatActiveRebuild(2);
        bodiesByRequestLine.put(ROLLBACK_REQUEST, "{\"generation\": 1}");
        createAdmin().advanceRegionRollback();
        assertViolations(Promise.REGION_ROLLBACK);
    }

    private static String formatActiveRebuild(int generation) {
        return """
                {"generation": %s, "state": "active", "regions": {"eu": {"state": "active"}}}""".formatted(generation);
    }

    private IndexAdmin createAdmin() {
        return new IndexAdmin(recorder, List.of(gateway), "items", false, 1);
    }

    private void assertViolations(Promise... expected) {
        assertThat(recorder.findings.listViolatedTallies())
                .extracting(Findings.Tally::promise)
                .containsExactly(expected);
    }
}
