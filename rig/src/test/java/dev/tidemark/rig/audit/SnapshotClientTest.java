package dev.tidemark.rig.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.catalog.ClusterVersion;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants defects in a mock gateway, whose index has the documents 1 to 5 at watermark 9. */
class SnapshotClientTest {
    private static final String LABEL = """
            "_replication": {"region": "eu", "watermark": 9, "generation": 1, "lag_ms": null, "stale": true}""";
    private static final String RANKED_RESPONSE = """
            {"status": 200, "hits": {"total": {"value": 5}, "hits": [{"_id": "3", "_score": 1.25}]},
             "aggregations": {"word": {"doc_count": 2}}, %s}""".formatted(LABEL);

    private final Map<String, String> responses = new ConcurrentHashMap<>(Map.of(
            "repeated",
            RANKED_RESPONSE,
            "unique",
            RANKED_RESPONSE,
            "preview",
            RANKED_RESPONSE.replace("\"generation\": 1", "\"generation\": 2").replace("1.25", "1.5"),
            "opening",
            "{\"pit_id\": \"a\", " + LABEL + "}",
            "point_ranked",
            RANKED_RESPONSE,
            "point_group",
            createPage(1, 5),
            "first_page",
            createPage(1, 4),
            "last_page",
            createPage(5, 5),
            "burst_repeat",
            createPage(1, 5),
            "burst_preview",
            createPage(1, 5)
                    .replace("\"generation\": 1", "\"generation\": 2, \"preview\": true")
                    .replace("\"_score\": 1.0", "\"_score\": 2.0")));

    private final AtomicBoolean burstStarted = new AtomicBoolean();

    @Test
    void acceptsValidAnswers() throws IOException {
        Findings findings = runAudit();

        assertThat(findings.listViolatedTallies()).isEmpty();
        assertThat(findings.getTally(Promise.EQUAL_FACETS).checkCount()).isEqualTo(3);
        assertThat(findings.getTally(Promise.EQUAL_SCORES).checkCount()).isEqualTo(2);
        assertThat(findings.getTally(Promise.POINT_IN_TIME).checkCount()).isEqualTo(3);
        assertThat(findings.getTally(Promise.EXACT_DOCUMENTS).checkCount()).isEqualTo(2 * AuditIndex.GROUP_SIZE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            repeated     | "doc_count": 2  | "doc_count": 3  | EQUAL_FACETS
            preview      | "value": 5      | "value": 4      | EQUAL_FACETS
            point_ranked | "doc_count": 2  | "doc_count": 1  | EQUAL_FACETS
            unique       | 1.25            | 1.2500001       | EQUAL_SCORES
            point_ranked | "_id": "3"      | "_id": "4"      | EQUAL_SCORES
            preview      | "generation": 2 | "generation": 3 | ONE_GENERATION
            point_ranked | "watermark": 9  | "watermark": 10 | POINT_IN_TIME
            last_page    | "generation": 1 | "generation": 2 | POINT_IN_TIME
            point_group  | "_seq_no": 5    | "_seq_no": 11   | EXACT_DOCUMENTS
            last_page    | "_version": 1   | "_version": 2   | EXACT_DOCUMENTS
            last_page    | "_id": "5"      | "_id": "4"      | RESPONSE_FORMAT
            unique       | "aggregations"  | "other"         | RESPONSE_FORMAT
            """)
    void reportsThePlantedDefect(String response, String validText, String defectiveText, Promise expected)
            throws IOException {
        responses.put(response, responses.get(response).replace(validText, defectiveText));

        assertThat(runAudit().listViolatedTallies())
                .extracting(Findings.Tally::promise)
                .containsExactly(expected);
    }

    @Test
    void acceptsAValidBurst() throws IOException {
        Findings findings = runBurst();

        assertThat(findings.listViolatedTallies()).isEmpty();
        assertThat(findings.getTally(Promise.EXACT_PREVIEW).checkCount()).isEqualTo(8);
        assertThat(findings.getTally(Promise.EXACT_DOCUMENTS).checkCount()).isEqualTo(6 * AuditIndex.GROUP_SIZE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            burst_repeat  | "_seq_no": 5    | "_seq_no": 11                  | EXACT_DOCUMENTS EXACT_PREVIEW
            burst_repeat  | "_score": 1.0   | "_score": 2.0                  | ONE_GENERATION
            burst_repeat  | "stale": true   | "stale": true, "preview": true | RESPONSE_FORMAT
            burst_preview | "preview": true | "preview": false               | RESPONSE_FORMAT
            burst_preview | "_score": 2.0   | "_score": 1.0                  | EXACT_PREVIEW
            burst_preview | "_version": 1   | "_version": 2                  | EXACT_PREVIEW
            """)
    void reportsThePlantedDefectInABurst(String response, String validText, String defectiveText, String expected)
            throws IOException {
        responses.put(response, responses.get(response).replace(validText, defectiveText));

        assertThat(runBurst().listViolatedTallies())
                .extracting(tally -> tally.promise().name())
                .containsExactly(expected.split(" ", -1));
    }

    private Findings runBurst() throws IOException {
        return runClient((recorder, gateway) -> {
            recorder.layoutsByGeneration.putAll(Map.of(1L, 0, 2L, 1));
            new RepeatClient(recorder, new ReadClient(recorder, "burst")).sendBurst(List.of(gateway), 0);
        });
    }

    private Findings runAudit() throws IOException {
        return runClient((recorder, gateway) -> {
            SnapshotClient snapshots = new SnapshotClient(recorder, new ReadClient(recorder, "items"), "items");
            snapshots.compareSearches(gateway);
            snapshots.readPointInTime(gateway, gateway, 0, Duration.ZERO);
            snapshots.readScroll(gateway, gateway, 0, Duration.ZERO);
        });
    }

    private Findings runClient(BiConsumer<Recorder, Gateway> requestSender) throws IOException {
        Recorder recorder = new Recorder();
        for (int document = 1; document <= 5; document++) {
            Operation operation = new Operation(document, document, Operation.Kind.INDEX, 0);
            recorder.writes.add(new Write(operation, new Call("eu", "gateway", 0, 1, 201), document, 1));
        }
        HttpServer server = startServer();
        try (RestClient client = new RestClient(1, Credentials.NONE)) {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            requestSender.accept(recorder, new Gateway("eu", url.toString(), client.openTarget(url)));
        } finally {
            server.stop(0);
        }
        return recorder.createHistory(new History.Limits(60_000, 0, false, ClusterVersion.LATEST))
                .checkPromises();
    }

    private HttpServer startServer() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
                exchange.getResponseHeaders().add("X-Tidemark-Watermark", "9");
                boolean preview = "generation=2".equals(exchange.getRequestURI().getQuery());
                exchange.getResponseHeaders().add("X-Tidemark-Generation", preview ? "2" : "1");
                exchange.getResponseHeaders().add("X-Tidemark-Stale", "true");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write(getResponse(exchange.getRequestURI(), request).getBytes(UTF_8));
            }
        });
        server.start();
        return server;
    }

    private String getResponse(URI uri, String request) {
        return switch (uri.getPath()) {
            case "/items/_msearch" ->
                "{\"responses\": [" + responses.get("repeated") + ", " + responses.get("unique") + "]}";
            case "/items/_search" -> responses.get(uri.getQuery().equals("generation=2") ? "preview" : "first_page");
            case "/items/_search/point_in_time" -> responses.get("opening");
            case "/_search" -> responses.get(request.contains("colors") ? "point_ranked" : "point_group");
            case "/_search/scroll" -> responses.get("last_page");
            case "/burst/_search" ->
                burstStarted.getAndSet(true)
                        ? responses.get(uri.getQuery() == null ? "burst_repeat" : "burst_preview")
                        : createPage(1, 5);
            default -> "{}";
        };
    }

    private static String createPage(int firstDocument, int lastDocument) {
        return """
                {"_scroll_id": "a", "hits": {"total": {"value": 5}, "hits": %s},
                 "aggregations": {"tokens": {"count": 5, "sum": 15.0}}, %s}""".formatted(
                        IntStream.rangeClosed(firstDocument, lastDocument)
                                .mapToObj(SnapshotClientTest::createHit)
                                .toList(),
                        LABEL);
    }

    private static String createHit(int document) {
        return """
                {"_id": "%1$s", "_score": 1.0, "_version": 1, "_seq_no": %1$s, "_source": %2$s}""".formatted(document, AuditIndex.createSource(document, document, document, 0));
    }
}
