package dev.tidemark.tools.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.transport.netty.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestClientTest {
    private final RestClient client = new RestClient(2, new Credentials(null, "key"));
    private final AtomicInteger requestCount = new AtomicInteger();
    /** Bound but not listening, so connections to its port are refused. */
    private final Socket refusingSocket = new Socket();

    private HttpServer server;
    private URI url;
    private URI refusingUrl;

    @BeforeEach
    void startServer() throws IOException {
        refusingSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        refusingUrl = URI.create("http://127.0.0.1:" + refusingSocket.getLocalPort());
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
        server.createContext("/", exchange -> {
            int requestNumber = requestCount.incrementAndGet();
            byte[] body = exchange.getRequestBody().readAllBytes();
            switch (exchange.getRequestURI().getPath()) {
                case "/hang" -> {}
                case "/close" -> exchange.close();
                default -> {
                    boolean overloaded = exchange.getRequestURI().getPath().equals("/busy") && requestNumber < 3;
                    exchange.getResponseHeaders()
                            .add("Key", exchange.getRequestHeaders().getFirst("Authorization"));
                    exchange.sendResponseHeaders(overloaded ? 429 : 200, body.length);
                    exchange.getResponseBody().write(body);
                    exchange.close();
                }
            }
        });
        server.start();
        url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @AfterEach
    void stopServer() throws IOException {
        client.close();
        server.stop(0);
        refusingSocket.close();
    }

    @Test
    void matchesResponsesToRequestsAndSkipsRefusingGateway() {
        RestTarget target = client.openTarget(List.of(refusingUrl, url));
        var futures = IntStream.range(0, 100)
                .mapToObj(index -> target.send(RestRequest.create("POST", "/echo", "body " + index)))
                .toList();
        for (int index = 0; index < futures.size(); index++) {
            RestResponse response = futures.get(index).join();
            assertThat(new String(response.body(), StandardCharsets.UTF_8)).isEqualTo("body " + index);
            assertThat(response.headers().get("Key")).isEqualTo("Bearer key");
        }
        assertThat(requestCount).hasValue(100);
    }

    @Test
    void limitsTheRateOfNewConnectionsToAStalledGateway() {
        RestTarget target = client.openTarget(url);
        RestRequest request = RestRequest.create("POST", "/hang", "{}").withTimeout(Duration.ofSeconds(1));
        long startNanos = System.nanoTime();
        CompletableFuture.allOf(Stream.generate(() -> target.send(request).exceptionally(_ -> null))
                        .limit(2_000)
                        .toArray(CompletableFuture[]::new))
                .join();
        long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
        // Each of the two I/O threads opens a burst of at most 33 connections, and then one every 40 ms.
        assertThat((long) requestCount.get()).isBetween(1L, 2 * (33 + elapsedMillis / 40));
    }

    @Test
    void keepsTheConnectionOfARequestThatSpentItsTimeoutInTheQueue() throws Exception {
        BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
        server.createContext("/held", exchanges::add);
        RestRequest request = RestRequest.create("GET", "/held", "").withTimeout(Duration.ofMinutes(5));
        EventLoopGroup loops = Sockets.createEventLoopGroup("pool", 1);
        try {
            ConnectionPool pool =
                    new ConnectionPool(loops.next(), url, new Credentials(null, null), 1, ConnectionPolicy.DEFAULT);
            CompletableFuture<RequestFailedException> failure = new CompletableFuture<>();
            pool.submit(request, System.nanoTime() + TimeUnit.SECONDS.toNanos(5), _ -> {}, failure::complete);
            assertThat(failure.get().isOutcomeUnknown()).isTrue();
            HttpExchange first = exchanges.take();
            InetSocketAddress clientAddress = first.getRemoteAddress();
            first.getRequestBody().readAllBytes();
            first.sendResponseHeaders(200, -1);
            first.close();

            pool.submit(request, System.nanoTime() + request.timeout().toNanos(), _ -> {}, _ -> {});

            assertThat(exchanges.poll(1, TimeUnit.MINUTES).getRemoteAddress()).isEqualTo(clientAddress);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void reconnectingPolicyOpensAConnectionForEachRequestToAStalledGateway() {
        RestTarget target = client.openTarget(List.of(url), new ConnectionPolicy(null, true, 1_000));
        RestRequest request = RestRequest.create("POST", "/hang", "{}").withTimeout(Duration.ofMinutes(5));

        // The default policy would need over 15 s for this many connections.
        IntStream.range(0, 900).forEach(_ -> target.send(request).exceptionally(_ -> null));

        await().atMost(Duration.ofSeconds(15)).until(() -> requestCount.get() == 900);
    }

    @Test
    void neverSendsARequestAfterItsSendTimeout() throws Exception {
        BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
        server.createContext("/held", exchanges::add);
        Duration sendTimeout = Duration.ofMinutes(1);
        try (RestClient singleClient = new RestClient(1, client.getCredentials())) {
            RestTarget target = singleClient.openTarget(List.of(url), new ConnectionPolicy(sendTimeout, false, 1));
            RestRequest request = RestRequest.create("POST", "/echo", "{}").withTimeout(Duration.ofMinutes(5));
            CompletableFuture<RestResponse> held = target.send(RestRequest.create("GET", "/held"));
            HttpExchange exchange = exchanges.take();

            Throwable failure = target.send(
                            request,
                            System.nanoTime() - sendTimeout.minusMillis(200).toNanos())
                    .handle((_, thrown) -> thrown)
                    .get(30, TimeUnit.SECONDS);
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, -1);
            exchange.close();

            assertThat(failure).hasMessageContaining("was not sent: no connection within the send timeout");
            assertThat(held.get().status()).isEqualTo(200);
            assertThat(target.send(request, System.nanoTime() - 2 * sendTimeout.toNanos()))
                    .failsWithin(Duration.ofSeconds(30));
            assertThat(target.execute(request).status()).isEqualTo(200);
            assertThat(requestCount).hasValue(1);
        }
    }

    @Test
    void reportsRefusedConnectionAsNotSent() {
        assertThat(catchFailure(List.of(refusingUrl), "/echo").isOutcomeUnknown())
                .isFalse();
    }

    @Test
    void reportsTimeoutAndClosedConnectionAsUnknownWithoutResending() {
        assertThat(catchFailure(List.of(url, url), "/close").isOutcomeUnknown()).isTrue();
        assertThat(catchFailure(List.of(url, url), "/hang").isOutcomeUnknown()).isTrue();
        assertThat(requestCount).hasValue(2);
    }

    @Test
    void retriesAfterOverload() throws IOException {
        RestRequest request = RestRequest.create("POST", "/busy", "{}");
        assertThat(client.openTarget(url)
                        .executeWithRetries(request, Duration.ofSeconds(30))
                        .status())
                .isEqualTo(200);
        assertThat(requestCount).hasValue(3);
    }

    private RequestFailedException catchFailure(List<URI> gateways, String path) {
        RestRequest request = RestRequest.create("POST", path, "{}").withTimeout(Duration.ofSeconds(2));
        return catchThrowableOfType(
                RequestFailedException.class, () -> client.openTarget(gateways).execute(request));
    }
}
