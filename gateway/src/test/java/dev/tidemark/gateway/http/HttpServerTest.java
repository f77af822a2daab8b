package dev.tidemark.gateway.http;

import static dev.tidemark.gateway.RawConnection.formatHead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.gateway.RawConnection.Response;
import dev.tidemark.protocol.access.Access;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
    private static final String JSON = "Content-Type: application/json";

    /** The module's pom repeats these tests without Netty's native transport. */
    private static final String BOTH_TRANSPORTS_TAG = "both-transports";

    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final BlockingQueue<CompletableFuture<RestResponse>> heldResponses = new LinkedBlockingQueue<>();
    private final BlockingQueue<Boolean> confirmations = new LinkedBlockingQueue<>();
    private final BlockingQueue<Duration> socketDelays = new LinkedBlockingQueue<>();
    private HttpServer server;
    private RawConnection connection;

    private void startServer(Map<String, String> settings) throws IOException {
        Route.Handler hold = request -> {
            CompletableFuture<RestResponse> response = new CompletableFuture<>();
            heldResponses.add(response);
            return request.cancelOnDisconnect(response);
        };
        Route.Handler echoBody =
                request -> CompletableFuture.completedFuture(RestResponse.ofJson(200, request.getBody()));
        Route.Handler echoId = request -> CompletableFuture.completedFuture(
                RestResponse.ofJson(200, Json.MAPPER.getNodeFactory().stringNode(request.getPathVariable("{id}"))));
        // It blocks the I/O thread, as a pause of the process would.
        Route.Handler confirm = request -> {
            CompletableFuture<RestResponse> resumed = new CompletableFuture<>();
            heldResponses.add(resumed);
            RestResponse response = resumed.join();
            socketDelays.add(request.getArrival().readDelay());
            return request.confirmConnection()
                    .whenComplete((_, failure) -> confirmations.add(failure == null))
                    .thenApply(_ -> response);
        };
        List<Route> routes = List.of(
                Route.of("POST /_confirm", Access.WRITE, Set.of(), confirm),
                Route.of(
                        "DELETE /{index}",
                        Access.ADMIN,
                        Set.of(),
                        request -> CompletableFuture.completedFuture(createResponse(
                                Long.toString(request.getArrival().readDelay().toMillis())))),
                Route.of(
                                "POST /_delay",
                                Access.WRITE,
                                Set.of(),
                                request -> CompletableFuture.completedFuture(createResponse(Long.toString(
                                        request.getArrival().readDelay().toMillis()))))
                        .withBody(),
                Route.of("POST /_echo", Access.READ, Set.of(), echoBody).withBody(),
                Route.of(
                                "POST /_parse",
                                Access.READ,
                                Set.of(),
                                request -> CompletableFuture.completedFuture(
                                        RestResponse.ofJson(200, request.parseBodyObject())))
                        .withBody(),
                Route.of("GET|HEAD /{index}/_doc/{id}", Access.READ, Set.of("known"), echoId),
                Route.of("POST /_read", Access.READ, Set.of(), hold).withBody(),
                Route.of("POST /_write", Access.WRITE, Set.of(), hold));
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = new HttpServer(
                "gateway",
                address,
                routes,
                new Settings(settings),
                NodeMemory.createStandalone(HeapBudget.computeBudget(List.of(Role.GATEWAY)), new Settings(settings)),
                ForkJoinPool.commonPool(),
                ForkJoinPool.commonPool(),
                metrics);
        connection = new RawConnection(server.getPort());
    }

    @AfterEach
    void checkThatTheBudgetIsReturned() throws IOException {
        connection.close();
        await().until(() -> readGauge("inflight.requests") == 0 && readGauge("inflight.bytes") == 0);
        server.close();
    }

    @Test
    void finishesItsRequestsAndClosesIdleConnectionsWhenItStops() throws Exception {
        startServer(Map.of());
        try (RawConnection idle = new RawConnection(server.getPort())) {
            idle.execute("GET /a/_doc/1", "");
            connection.sendRequest("POST /_write", "");
            CompletableFuture<RestResponse> held = heldResponses.take();
            Thread stopping = Thread.ofPlatform().start(server::close);

            assertThat(idle.awaitEndOfStream()).isTrue();
            assertThatThrownBy(() -> new RawConnection(server.getPort())).isInstanceOf(ConnectException.class);
            held.complete(createResponse("1"));
            assertThat(connection.readResponse().headers()).containsEntry("connection", "close");
            stopping.join();
        }
    }

    @Test
    void keepsIdleConnectionsOpenWhileAClientUsesUpItsPool() throws Exception {
        startServer(Map.of());
        List<RawConnection> pool = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            pool.add(new RawConnection(server.getPort()));
            pool.getLast().execute("GET /a/_doc/1", "");
        }
        Thread stopping = Thread.ofPlatform().start(server::close);

        for (RawConnection pooled : pool) {
            try (pooled) {
                assertThat(pooled.execute("GET /a/_doc/1", "").status()).isEqualTo(200);
            }
            Thread.sleep(50);
        }
        stopping.join();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    @Tag(BOTH_TRANSPORTS_TAG)
    void confirmsOnlyAConnectionWithoutAnUnreadClose(boolean open) throws Exception {
        startServer(Map.of());
        connection.sendRequest("POST /_confirm", "");
        CompletableFuture<RestResponse> resumed = heldResponses.take();
        if (!open) {
            connection.close();
        }
        resumed.complete(createResponse("1"));

        assertThat(confirmations.take()).isEqualTo(open);
    }

    @Test
    @Tag(BOTH_TRANSPORTS_TAG)
    void measuresTheDelayOfARequestWhileTheIoThreadIsBlocked() throws Exception {
        startServer(Map.of());
        connection.sendRequest("POST /_confirm", "");
        CompletableFuture<RestResponse> resumed = heldResponses.take();
        Thread.sleep(300);
        resumed.complete(createResponse("1"));

        assertThat(socketDelays.take()).isGreaterThan(Duration.ofMillis(200));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    @Tag(BOTH_TRANSPORTS_TAG)
    void measuresTheDelayOfAPipelinedRequestWhileTheIoThreadIsBlocked(boolean sendsLaterRequest) throws Exception {
        startServer(Map.of());
        connection.sendRequest("POST /_confirm", "");
        CompletableFuture<RestResponse> resumed = heldResponses.take();
        connection.sendRequest("DELETE /a", "");
        Thread.sleep(600);
        if (sendsLaterRequest) {
            connection.sendRequest("GET /a/_doc/1", "");
        }
        resumed.complete(createResponse("1"));
        connection.readResponse();

        assertThat(Long.parseLong(connection.readResponse().getText())).isGreaterThan(400);
    }

    /** The socket takes only a part of the large body until the I/O thread resumes. */
    @ParameterizedTest
    @CsvSource({"10, false", "10, true", "8000000, false"})
    @Tag(BOTH_TRANSPORTS_TAG)
    void measuresTheDelayOfAWriteWhileTheIoThreadIsBlocked(int bodyLength, boolean sendsLaterRequest) throws Exception {
        startServer(Map.of());
        connection.sendRequest("POST /_confirm", "");
        CompletableFuture<RestResponse> resumed = heldResponses.take();
        FutureTask<Boolean> upload = new FutureTask<>(() -> {
            connection.sendRequest("POST /_delay", " ".repeat(bodyLength));
            return true;
        });
        Thread.ofPlatform().start(upload);
        if (bodyLength < 1000) {
            upload.get();
        }
        Thread.sleep(600);
        if (sendsLaterRequest) {
            connection.sendRequest("GET /a/_doc/1", "");
        }
        resumed.complete(createResponse("1"));
        connection.readResponse();

        assertThat(Long.parseLong(connection.readResponse().getText())).isGreaterThan(400);
    }

    private double readGauge(String name) {
        return metrics.get("tidemark.http." + name).gauge().value();
    }

    private static RestResponse createResponse(String json) {
        return RestResponse.ofJson(200, json.getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
            gzip.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return output.toByteArray();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /a/_doc/x%2Fy+%20%C3%A9 | 200 | "x/y+ é"
            GET /a/_doc/é?known=1       | 200 | "é"
            GET /a/_doc/%C3             | 400 | not percent-encoded UTF-8
            GET /a/_doc/%4              | 400 | not percent-encoded UTF-8
            GET /a/_doc/1?routing=x     | 400 | unrecognized parameter: [routing]
            GET /a/_doc/1?pretty=maybe  | 400 | [pretty]
            GET /_cat/_doc/1            | 400 | no handler found for uri [/_cat/_doc/1] and method [GET]
            PUT /a/_doc/1               | 405 | allowed: [GET, HEAD]
            """)
    void routesRequests(String requestLine, int status, String text) throws IOException {
        startServer(Map.of());
        Response response = connection.execute(requestLine, "");
        assertThat(response.status()).isEqualTo(status);
        assertThat(response.getText()).contains(text);
        assertThat(connection.execute("HEAD /a/_doc/1", "").headers()).containsEntry("content-length", "3");
        assertThat(connection.execute("GET /a/_doc/2", "").getText()).isEqualTo("\"2\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            took               | {"took":1.10}
            items.*.error      | {"items":[{"index":{"error":{"type":"t"}}}]}
            **.id              | {"items":[{"index":{"id":"a"}},{"delete":{"id":"b"}}]}
            t*k,empty          | {"took":1.10,"empty":[]}
            -items             | {"took":1.10,"empty":[]}
            items,-**.error    | {"items":[{"index":{"id":"a"}},{"delete":{"id":"b"}}]}
            -items,-empty.id   | {"took":1.10}
            absent             | {}
            """)
    void filtersResponses(String filterPath, String expected) throws IOException {
        startServer(Map.of());
        String body = """
                {"took":1.10,"empty":[],"items":[{"index":{"id":"a","error":{"type":"t"}}},{"delete":{"id":"b"}}]}""";
        assertThat(connection
                        .execute("POST /_echo?filter_path=" + filterPath, body)
                        .getText())
                .isEqualTo(expected);
    }

    /** A cost that grows with the square of the number of segments would take minutes. */
    @Test
    void filtersManyPropertiesByRepeatedWildcardSegments() throws IOException {
        startServer(Map.of());
        String body = "{\"a\":[" + "{\"b\":1},".repeat(20_000) + "{\"c\":1}]}";

        assertThat(connection
                        .execute("POST /_echo?filter_path=" + "**.".repeat(1000) + "c", body)
                        .getText())
                .isEqualTo("{\"a\":[{\"c\":1}]}");
    }

    @Test
    void refusesTheResponseOfAReadThatExceedsTheBudgetButNotOfAWrite() throws Exception {
        startServer(Map.of(
                "http.memory_ratio",
                String.format(Locale.ROOT, "%.9f", 1e6 / Runtime.getRuntime().maxMemory())));
        RestResponse largeResponse = createResponse("1".repeat(600_000));
        connection.sendText(formatHead("POST /_read", 0).repeat(3));
        List<CompletableFuture<RestResponse>> reads =
                List.of(heldResponses.take(), heldResponses.take(), heldResponses.take());
        await().until(() -> reads.getLast().getNumberOfDependents() > 0);
        reads.get(1).complete(largeResponse);
        reads.get(2).complete(largeResponse);
        reads.get(0).complete(createResponse("{}"));
        for (int expectedStatus : List.of(200, 200, 429)) {
            assertThat(connection.readResponse().status()).isEqualTo(expectedStatus);
        }

        connection.sendRequest("POST /_write", "");
        heldResponses.take().complete(createResponse("1".repeat(2_000_000)));
        assertThat(connection.readResponse().status()).isEqualTo(200);
    }

    @Test
    void chargesABodyForTheNodesOfItsTree() throws IOException {
        startServer(Map.of(
                "http.memory_ratio",
                String.format(Locale.ROOT, "%.9f", 1e6 / Runtime.getRuntime().maxMemory())));
        assertThat(connection
                        .execute("POST /_parse", "{\"a\":\"" + "x".repeat(45_000) + "\"}")
                        .status())
                .isEqualTo(200);
        assertThat(connection
                        .execute("POST /_parse", "{\"a\":[" + "{},".repeat(15_000) + "1]}")
                        .status())
                .isEqualTo(413);
    }

    @Test
    void indentsWithoutChangingNumbers() throws IOException {
        startServer(Map.of());
        assertThat(connection
                        .execute("POST /_echo?pretty", "{\"a\":0.10000000000000000001}")
                        .getText())
                .isEqualTo("{\n  \"a\" : 0.10000000000000000001\n}\n");
    }

    @Test
    void refusesToIndentAResponseBeyondTheLimit() throws IOException {
        startServer(Map.of());
        String body = "{\"a\":".repeat(450) + "[" + "{\"b\":1},".repeat(60_000) + "1]" + "}".repeat(450);

        assertThat(connection.execute("POST /_echo?pretty", body).getText()).contains("[pretty] adds more than");
        assertThat(connection
                        .execute("POST /_echo?filter_path=" + "a,".repeat(1024), "{}")
                        .getText())
                .contains("[filter_path] has more than");
    }

    @Test
    void reservesTheMemoryForFormattingAResponse() throws IOException {
        startServer(Map.of(
                "http.memory_ratio",
                String.format(Locale.ROOT, "%.9f", 4e6 / Runtime.getRuntime().maxMemory())));
        String body = "{\"a\":\"" + "x".repeat(1_000_000) + "\"}";

        assertThat(connection.execute("POST /_echo", body).status()).isEqualTo(200);
        assertThat(connection.execute("POST /_echo?filter_path=a", body).getText())
                .contains("http.memory_ratio");
    }

    @Test
    void refusesBodiesOfOtherTypes() throws IOException {
        startServer(Map.of());
        connection.sendText(formatHead("POST /_echo", 2, "Content-Type: text/plain") + "{}");
        assertThat(connection.readResponse().status()).isEqualTo(406);
        connection.sendText(formatHead("POST /_echo", 2) + "{}");
        assertThat(connection.readResponse().status()).isEqualTo(406);
        assertThat(connection.execute("GET /a/_doc/1", "{}").getText()).contains("does not support having a body");
    }

    @Test
    void runsPipelinedReadsConcurrentlyAndAnswersInOrder() throws Exception {
        startServer(Map.of());
        connection.sendText(formatHead("POST /_read", 0).repeat(2) + formatHead("POST /_write", 0));
        CompletableFuture<RestResponse> first = heldResponses.take();
        heldResponses.take().complete(createResponse("2"));
        await().until(() -> readGauge("inflight.requests") == 3);
        assertThat(heldResponses).as("a write waits for the requests before it").isEmpty();
        first.complete(createResponse("1"));
        heldResponses.take().complete(createResponse("3"));
        for (String expected : List.of("1", "2", "3")) {
            assertThat(connection.readResponse().getText()).isEqualTo(expected);
        }
    }

    @Test
    void answersAPipelineDeeperThanItsLimit() throws IOException {
        startServer(Map.of());
        for (int i = 0; i < 500; i++) {
            connection.sendRequest("POST /_echo", Integer.toString(i));
        }
        for (int i = 0; i < 500; i++) {
            assertThat(connection.readResponse().getText()).isEqualTo(Integer.toString(i));
        }
    }

    @Test
    void sendsContinueOnlyForAnAcceptableRequest() throws IOException {
        startServer(Map.of("limits.max_request_bytes", "1kb"));
        connection.sendText(formatHead("POST /_echo", 2, JSON, "Expect: 100-continue"));
        assertThat(connection.readResponse().status()).isEqualTo(100);
        connection.sendText("{}");
        assertThat(connection.readResponse().getText()).isEqualTo("{}");
        connection.sendText(formatHead("POST /_echo", 1025, JSON, "Expect: 100-continue"));
        assertThat(connection.readResponse().status()).isEqualTo(413);
        assertThat(connection.awaitEndOfStream()).isTrue();
    }

    @Test
    void refusesAnOversizedBodyBeforeItArrivesAndKeepsTheConnection() throws IOException {
        startServer(Map.of("limits.max_request_bytes", "1kb"));
        connection.sendText(formatHead("POST /_echo", 1025, JSON));
        assertThat(connection.readResponse().getText()).contains("413", "limits.max_request_bytes");
        connection.sendText("1".repeat(1025));
        String chunk = "200\r\n" + "1".repeat(512) + "\r\n";
        for (int chunkCount : new int[] {3, 2}) {
            connection.sendText("POST /_echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n" + JSON + "\r\n\r\n"
                    + chunk.repeat(chunkCount) + "0\r\n\r\n");
            assertThat(connection.readResponse().status()).isEqualTo(chunkCount == 3 ? 413 : 200);
        }
    }

    @Test
    void compressesBothWaysAndLimitsTheDecompressedSize() throws IOException {
        startServer(Map.of("limits.max_request_bytes", "64kb"));
        for (int length : new int[] {65_536, 65_537}) {
            byte[] body = compressText("1".repeat(length));
            connection.sendText(formatHead(
                    "POST /_echo", body.length, JSON, "Content-Encoding: gzip", "Accept-Encoding: br, gzip"));
            connection.sendBytes(body);
        }
        Response accepted = connection.readResponse();
        assertThat(accepted.headers()).containsEntry("content-encoding", "gzip");
        assertThat(new GZIPInputStream(new ByteArrayInputStream(accepted.body())).readAllBytes())
                .hasSize(65_536);
        assertThat(connection.readResponse().status()).isEqualTo(413);
        connection.sendText(formatHead("POST /_echo", 2, JSON, "Content-Encoding: gzip") + "{}");
        assertThat(connection.readResponse().status()).isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource({"intact, 200", "truncated, 400", "corrupt, 400"})
    void decompressesEveryGzipMemberOrRefusesTheBody(String secondHeader, int expectedStatus) throws Exception {
        startServer(Map.of());
        byte[] secondMember = compressText("34");
        secondMember[0] ^= (byte) (secondHeader.equals("corrupt") ? 1 : 0);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes(compressText("12"));
        body.write(secondMember, 0, secondHeader.equals("truncated") ? 5 : secondMember.length);
        connection.sendText(formatHead("POST /_echo", body.size(), JSON, "Content-Encoding: gzip"));
        connection.sendBytes(body.toByteArray());

        Response response = connection.readResponse();
        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.body()).asString().contains(expectedStatus == 200 ? "1234" : "Content-Encoding [gzip]");
    }

    @ParameterizedTest
    @CsvSource({"1, 200", "2, 400"})
    void refusesBytesAfterADeflateStream(int streamCount, int expectedStatus) throws Exception {
        startServer(Map.of());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int index = 0; index < streamCount; index++) {
            try (DeflaterOutputStream output = new DeflaterOutputStream(body)) {
                output.write('1');
            }
        }
        connection.sendText(formatHead("POST /_echo", body.size(), JSON, "Content-Encoding: deflate"));
        connection.sendBytes(body.toByteArray());

        assertThat(connection.readResponse().status()).isEqualTo(expectedStatus);
    }

    @Test
    void refusesDeflateWithAPresetDictionary() throws Exception {
        startServer(Map.of());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater();
                DeflaterOutputStream output = new DeflaterOutputStream(body, deflater)) {
            deflater.setDictionary(new byte[] {'{', '}'});
            output.write(new byte[] {'{', '}'});
        }
        connection.sendText(formatHead("POST /_echo", body.size(), JSON, "Content-Encoding: deflate"));
        connection.sendBytes(body.toByteArray());

        Response response = connection.readResponse();
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body()).asString().contains("preset dictionary");
    }

    @Test
    void refusesLargeRequestsOverTheMemoryBudgetAndStillServesSmallOnes() throws Exception {
        String ratio = String.format(
                Locale.ROOT, "%.9f", 1e6 / (double) Runtime.getRuntime().maxMemory());
        startServer(Map.of("http.memory_ratio", ratio));
        try (RawConnection other = new RawConnection(server.getPort())) {
            other.sendRequest("POST /_read", "1".repeat(800_000));
            CompletableFuture<RestResponse> held = heldResponses.take();
            assertThat(connection.execute("POST /_echo", "1".repeat(100_000)).status())
                    .isEqualTo(429);
            assertThat(connection.execute("POST /_echo", "1".repeat(900_000)).status())
                    .isEqualTo(413);
            assertThat(connection.execute("POST /_echo", "{}").status()).isEqualTo(200);
            held.complete(createResponse("{}"));
            other.readResponse();
            assertThat(connection.execute("POST /_echo", "1".repeat(100_000)).status())
                    .isEqualTo(200);
        }
    }

    @Test
    void refusesRequestsOverTheCountAndCancelsAReadWhoseClientLeaves() throws Exception {
        startServer(Map.of("http.max_concurrent_requests", "1"));
        CompletableFuture<RestResponse> held;
        try (RawConnection other = new RawConnection(server.getPort())) {
            other.sendRequest("POST /_read", "");
            held = heldResponses.take();
            assertThat(connection.execute("POST /_echo", "{}").getText())
                    .contains("429", "http.max_concurrent_requests");
        }
        await().until(held::isCancelled);
    }

    @Test
    void closesSlowAndIdleConnections() throws IOException {
        startServer(Map.of("http.transfer_timeout", "200ms", "http.idle_timeout", "1500ms"));
        connection.sendText(formatHead("POST /_echo", 10, JSON) + "{");
        assertThat(connection.readResponse().status()).isEqualTo(408);
        assertThat(connection.awaitEndOfStream()).isTrue();
        try (RawConnection unfinished = new RawConnection(server.getPort())) {
            unfinished.sendText("GET /a/_doc/1 HTTP/1.1\r\nX-Partial");
            assertThat(unfinished.awaitEndOfStream()).isTrue();
        }
    }

    @Test
    void stopsFilteringAtTheSearchTimeout() throws IOException {
        startServer(Map.of("search.timeout", "1ms"));
        String body = "{\"a\":[" + "{\"b\":1},".repeat(20_000) + "{\"c\":1}]}";

        assertThat(connection
                        .execute("POST /_echo?filter_path=" + "**.d,".repeat(500) + "**.c", body)
                        .getText())
                .contains("[filter_path] exceeded");
    }

    @Test
    void answersMalformedHttpAndCloses() throws IOException {
        startServer(Map.of());
        connection.sendText("GET /a/_doc/1 HTTP/1.1\r\nContent-Length: x\r\n\r\n");
        assertThat(connection.readResponse().status()).isEqualTo(400);
        assertThat(connection.awaitEndOfStream()).isTrue();
    }
}
