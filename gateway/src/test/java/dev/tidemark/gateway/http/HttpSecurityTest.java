package dev.tidemark.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.gateway.RawConnection.Response;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.access.ApiKeys;
import dev.tidemark.transport.tls.CertificateAuthority;
import dev.tidemark.transport.tls.PemFiles;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpSecurityTest {
    @TempDir
    Path directory;

    private final Map<String, String> settings = new HashMap<>();
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private SocketFactory sockets = SocketFactory.getDefault();
    private Executor workers = ForkJoinPool.commonPool();
    private HttpServer server;
    private final CompletableFuture<Void> waitingReadStarted = new CompletableFuture<>();
    private final CompletableFuture<RestResponse> waitingReadResponse = new CompletableFuture<>();

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void allowsEachRoleItsOwnLevelAndTheLowerOnes() throws IOException {
        startSecureServer();
        int[][] expectedStatuses = {{200, 403, 403}, {200, 200, 403}, {200, 200, 200}};
        List<Access> levels = List.of(Access.READ, Access.WRITE, Access.ADMIN);
        for (int i = 0; i < levels.size(); i++) {
            String key = levels.get(i) + "-key";
            String basic = Base64.getEncoder().encodeToString(("anyone:" + key).getBytes(UTF_8));
            for (int j = 0; j < levels.size(); j++) {
                for (String authorization : List.of("Bearer " + key, "basic " + basic)) {
                    assertThat(execute("POST /_" + levels.get(j), "Authorization: " + authorization)
                                    .status())
                            .isEqualTo(expectedStatuses[i][j]);
                }
            }
        }
    }

    @Test
    void challengesEveryRequestWithoutValidKey() throws IOException {
        startSecureServer();
        String storedHash =
                Files.readAllLines(directory.resolve("api-keys.txt")).getFirst().split(":", 2)[1];
        for (String header : List.of(
                "Accept: */*",
                "Authorization: Bearer",
                "Authorization: Bearer admin-ke",
                "Authorization: Bearer " + storedHash,
                "Authorization: Basic !!",
                "Authorization: admin-key")) {
            for (String requestLine : List.of("POST /_read", "GET /no/such/path", "GET /%")) {
                Response response = execute(requestLine, header);
                assertThat(response.status()).as(header).isEqualTo(401);
                assertThat(response.headers().get("WWW-Authenticate")).contains("Basic realm=", "Bearer realm=");
                assertThat(response.getText()).doesNotContain("admin-ke");
            }
        }
    }

    @Test
    void checksTheKeyOfEveryRequestBeforeItsBody() throws IOException {
        startSecureServer();
        try (RawConnection connection = openConnection()) {
            connection.sendText(RawConnection.formatHead("POST /_read", 0, "Authorization: Bearer admin-key"));
            assertThat(connection.readResponse().status()).isEqualTo(200);
            connection.sendText(RawConnection.formatHead("POST /_read", 50 << 20));
            assertThat(connection.readResponse().status()).isEqualTo(401);
            assertThat(metrics.get("tidemark.http.inflight.bytes").gauge().value())
                    .isZero();
            assertThat(connection.awaitEndOfStream()).isTrue();
        }
    }

    @Test
    void refusesPlaintextEvenWithValidKey() throws IOException {
        startSecureServer();
        sockets = SocketFactory.getDefault();
        Response response = execute("POST /_read", "Authorization: Bearer admin-key");
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.getText()).contains("https://");
    }

    @Test
    void appliesRevocationWithoutRestart() throws IOException {
        startSecureServer();
        Files.writeString(directory.resolve("api-keys.txt"), ApiKeys.formatLine("new", Access.READ, "new-key"));
        await().atMost(Duration.ofSeconds(30))
                .until(() ->
                        execute("POST /_read", "Authorization: Bearer new-key").status() == 200);
        assertThat(execute("POST /_read", "Authorization: Bearer admin-key").status())
                .isEqualTo(401);
    }

    @Test
    void refusesARequestWhoseKeyIsRevokedBeforeItsBodyEnds() throws IOException {
        settings.put("http.transfer_timeout", "2m");
        startSecureServer();
        try (RawConnection connection = openConnection()) {
            connection.sendText(RawConnection.formatHead(
                    "POST /_write",
                    2,
                    "Authorization: Bearer write-key",
                    "Content-Type: application/json",
                    "Expect: 100-continue"));
            assertThat(connection.readResponse().status()).isEqualTo(100);
            Files.writeString(directory.resolve("api-keys.txt"), ApiKeys.formatLine("new", Access.READ, "new-key"));
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> execute("POST /_write", "Authorization: Bearer write-key")
                                    .status()
                            == 401);
            connection.sendText("{}");
            assertThat(connection.readResponse().status()).isEqualTo(401);
            assertThat(connection.awaitEndOfStream()).isTrue();
        }
    }

    @Test
    void revokesAKeyWhileNoWorkerIsFree() throws IOException {
        workers = _ -> {};
        startSecureServer();
        Files.writeString(directory.resolve("api-keys.txt"), ApiKeys.formatLine("new", Access.READ, "new-key"));
        await().atMost(Duration.ofSeconds(30))
                .until(() -> execute("POST /_write", "Authorization: Bearer write-key")
                                .status()
                        == 401);
    }

    @Test
    void withholdsTheResponseOfAReadWhoseKeyIsRevokedWhileItWaits() throws IOException {
        startSecureServer();
        try (RawConnection connection = openConnection()) {
            connection.sendText(
                    RawConnection.formatHead("POST /_read", 0, "Authorization: Bearer read-key", "X-Wait: true"));
            await().atMost(Duration.ofSeconds(30)).until(waitingReadStarted::isDone);
            Files.writeString(directory.resolve("api-keys.txt"), ApiKeys.formatLine("new", Access.READ, "new-key"));
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> execute("POST /_read", "Authorization: Bearer read-key")
                                    .status()
                            == 401);
            waitingReadResponse.complete(RestResponse.ofAcknowledgement());
            assertThat(connection.readResponse().status()).isEqualTo(401);
        }
    }

    @Test
    void closesConnectionsThatNeverCompleteTheirFirstHeader() throws IOException {
        settings.put("http.transfer_timeout", "2s");
        startSecureServer();
        try (RawConnection silent = new RawConnection(server.getPort());
                RawConnection partialHeader = openConnection();
                RawConnection authenticated = openConnection()) {
            String request = RawConnection.formatHead("POST /_read", 0, "Authorization: Bearer read-key");
            authenticated.sendText(request);
            assertThat(authenticated.readResponse().status()).isEqualTo(200);
            partialHeader.sendText("POST /_read HTTP/1.1\r\nAccept:");
            assertThat(silent.awaitEndOfStream()).isTrue();
            assertThat(partialHeader.awaitEndOfStream()).isTrue();
            authenticated.sendText(request);
            assertThat(authenticated.readResponse().status()).isEqualTo(200);
        }
    }

    @Test
    void closesConnectionsBeyondTheLimit() throws IOException {
        settings.put("http.max_connections", "1");
        startServer();
        try (RawConnection first = openConnection()) {
            assertThat(first.execute("POST /_read", "").status()).isEqualTo(200);
            try (RawConnection second = openConnection()) {
                assertThat(second.awaitEndOfStream()).isTrue();
            }
        }
        await().ignoreExceptions().until(() -> execute("POST /_read").status() == 200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST | Host: localhost:9200      | Accept: */*                    | 200
            POST | Host: [::1]:9200          | Accept: */*                    | 200
            POST | Host: 127.0.0.2           | Origin: http://127.0.0.2       | 200
            POST | Host: localhost           | Sec-Fetch-Site: same-origin    | 200
            GET  | Sec-Fetch-Dest: document  | Sec-Fetch-Site: cross-site     | 200
            GET  | Host: page.example:9200   | Sec-Fetch-Site: same-origin    | 403
            GET  | Host: 127.0.0.1.example   | Accept: */*                    | 403
            POST | Host: localhost:9200      | Origin: http://localhost:3000  | 403
            POST | Host: localhost:9200      | Origin: null                   | 403
            POST | Sec-Fetch-Dest: document  | Sec-Fetch-Site: cross-site     | 403
            GET  | Sec-Fetch-Dest: image     | Sec-Fetch-Site: same-site      | 403
            """)
    void refusesOtherWebPagesOnLoopback(String method, String firstHeader, String secondHeader, int expectedStatus)
            throws IOException {
        startServer();
        assertThat(execute(method + " /_admin", firstHeader, secondHeader).status())
                .isEqualTo(expectedStatus);
    }

    @Test
    void refusesOtherWebPagesThatHaveCachedCredentials() throws IOException {
        startSecureServer();
        String key = "Authorization: Bearer admin-key";
        assertThat(execute("POST /_admin", key, "Host: search.example", "Origin: https://page.example")
                        .status())
                .isEqualTo(403);
        assertThat(execute("POST /_admin", key, "Host: search.example", "Origin: https://search.example")
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "GET /_ready, 200",
        "POST /_ready, 401",
        "GET /_ready?filter_path=a, 200",
        "GET /_ready/, 200",
        "GET /_ready_x?a, 401",
        "GET /_read?/_ready, 401",
        "GET /_ready/../_read, 401"
    })
    void needsNoKeyOnlyForTheReadinessProbe(String requestLine, int expectedStatus) throws IOException {
        startSecureServer();

        assertThat(execute(requestLine).status()).isEqualTo(expectedStatus);
    }

    /** The key of each role is {@code ROLE-key}. */
    private void startSecureServer() throws IOException {
        SecurityDirectory files = new SecurityDirectory(directory);
        CertificateAuthority.openAuthority(files, "cluster")
                .issueCertificate("gateway", List.of("127.0.0.1"), Duration.ofDays(1));
        Files.writeString(
                files.getApiKeyHashFile(),
                Arrays.stream(Access.values())
                        .map(role -> ApiKeys.formatLine(role.toString(), role, role + "-key"))
                        .collect(Collectors.joining()));
        JdkSslContext client = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(PemFiles.readCertificates(files.getCaCertificateFile()))
                .build();
        sockets = client.context().getSocketFactory();
        settings.put("security.directory", directory.toString());
        startServer();
    }

    private void startServer() {
        Route.Handler handler = request -> request.findHeader("X-Wait") != null && waitingReadStarted.complete(null)
                ? waitingReadResponse
                : CompletableFuture.completedFuture(RestResponse.ofAcknowledgement());
        List<Route> routes = Arrays.stream(Access.values())
                .map(level -> Route.of("GET|POST /_" + level, level, Set.of(), handler)
                        .withBody())
                .collect(Collectors.toCollection(ArrayList::new));
        routes.add(Route.of("GET " + Route.READINESS_PATH, Access.READ, Set.of(), handler));
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = new HttpServer(
                "gateway",
                address,
                routes,
                new Settings(settings),
                NodeMemory.createStandalone(HeapBudget.computeBudget(List.of(Role.GATEWAY)), new Settings(settings)),
                workers,
                workers,
                metrics);
    }

    private RawConnection openConnection() throws IOException {
        return new RawConnection(sockets, server.getPort());
    }

    private Response execute(String requestLine, String... headers) throws IOException {
        try (RawConnection connection = openConnection()) {
            connection.sendText(RawConnection.formatHead(requestLine, 0, headers));
            return connection.readResponse();
        }
    }
}
