package dev.tidemark.gateway.search;

import static org.awaitility.Awaitility.await;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.gateway.http.HttpServer;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.ReadRoutes;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.gateway.tasks.SearchTasks;
import dev.tidemark.gateway.write.WriteRoutes;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.access.ApiKeys;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.tls.CertificateAuthority;
import dev.tidemark.transport.tls.PemFiles;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/** The read and write endpoints of a {@link SearchFixture} over HTTPS. Its home makes each delete searchable at once. */
final class SearchServer implements HomeClient, AutoCloseable {
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(1, 0, 0);

    /** Runs after each batch of deletes, before home responds. */
    volatile Runnable deleteHook = () -> {};

    /** The ids whose deletes get a version conflict. */
    final Set<String> changedIds = ConcurrentHashMap.newKeySet();

    /** Home refuses the operations of a low-priority request after this many. */
    volatile int maxLowPriorityCount = Integer.MAX_VALUE;

    final List<WriteOperation> receivedOperations = new CopyOnWriteArrayList<>();

    volatile boolean receivedCancellation;

    volatile Catalog homeCatalog;

    private final SearchFixture fixture;
    private final SecurityDirectory files;
    private final SocketFactory sockets;
    private final HttpServer server;

    SearchServer(SearchFixture fixture, Path directory) throws IOException {
        this(fixture, directory, HeapBudget.computeBudget(List.of(Role.GATEWAY)));
    }

    SearchServer(SearchFixture fixture, Path directory, HeapBudget heap) throws IOException {
        this.fixture = fixture;
        homeCatalog = fixture.getCatalog();
        files = new SecurityDirectory(directory);
        CertificateAuthority.openAuthority(files, "cluster")
                .issueCertificate("gateway", List.of("127.0.0.1"), Duration.ofDays(1));
        writeKeys(Access.values());
        JdkSslContext client = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(PemFiles.readCertificates(files.getCaCertificateFile()))
                .build();
        sockets = client.context().getSocketFactory();
        Executor workers = ForkJoinPool.commonPool();
        RegionWaiter waiter = new RegionWaiter(fixture, fixture.context.loop());
        List<Route> routes = new ArrayList<>(new ReadRoutes(
                        fixture.operations,
                        new ReadProtocol(Settings.DEFAULTS),
                        new SearchTasks(fixture.context, waiter::fetchReadPoint, Runnable::run))
                .listRoutes());
        routes.addAll(new WriteRoutes(fixture.context, this, fixture.operations, waiter, workers).listRoutes());
        server = new HttpServer(
                "gateway",
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                routes,
                new Settings(Map.of("security.directory", directory.toString())),
                NodeMemory.createStandalone(heap, Settings.DEFAULTS),
                workers,
                workers,
                new SimpleMeterRegistry());
    }

    private void writeKeys(Access... roles) throws IOException {
        Files.writeString(
                files.getApiKeyHashFile(),
                Arrays.stream(roles)
                        .map(role -> ApiKeys.formatLine(role.toString(), role, role + "-key"))
                        .collect(Collectors.joining()));
    }

    /** Returns once the server refuses the key. */
    void revokeWriteKey() {
        try {
            writeKeys(Access.READ, Access.ADMIN);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        await().atMost(Duration.ofSeconds(30))
                .until(() -> sendPost(Access.WRITE, "/_none", "").status() == 401);
    }

    /** {@code body} is written with single quotes. */
    RawConnection.Response sendPost(Access role, String path, String body, String... headers) throws IOException {
        try (RawConnection connection = openConnection()) {
            connection.sendText(formatPost(role, path, body, headers));
            return connection.readResponse();
        }
    }

    RawConnection openConnection() throws IOException {
        return new RawConnection(sockets, server.getPort());
    }

    static String formatPost(Access role, String path, String body, String... headers) {
        String[] allHeaders = Stream.concat(
                        Stream.of("Content-Type: application/json", "Authorization: Bearer " + role + "-key"),
                        Stream.of(headers))
                .toArray(String[]::new);
        return RawConnection.formatHead("POST " + path, body.length(), allHeaders) + body.replace('\'', '"');
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> request.getResponseType()
                        .cast(
                                request instanceof WriteRequest write
                                        ? applyDeletes(write)
                                        : new CatalogResponse(homeCatalog, 0)),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    private WriteResponse applyDeletes(WriteRequest request) {
        receivedOperations.addAll(request.operations());
        if (request.cancelledRequestId() != null) {
            receivedCancellation = true;
        }
        int refusedCount = request.operations().size() - maxLowPriorityCount;
        if (request.lowPriority() && refusedCount > 0) {
            List<WriteResult> results = new ArrayList<>(
                    applyDeletes(new WriteRequest(request.operations().subList(0, maxLowPriorityCount)))
                            .results());
            results.addAll(Collections.nCopies(
                    refusedCount,
                    WriteResult.ofFailure(ApiException.rejected("queue timeout").toError())));
            return new WriteResponse(results, TIMESTAMP);
        }
        Optional<ApiError> violation = Optional.ofNullable(request.indexCondition())
                .flatMap(condition -> condition.findViolation(homeCatalog));
        if (violation.isPresent()) {
            return new WriteResponse(
                    Collections.nCopies(request.operations().size(), WriteResult.ofFailure(violation.get())),
                    TIMESTAMP);
        }
        // The watermark never reaches this position, so a refresh times out.
        long seqNo = 2 * fixture.getWatermark();
        if (!request.operations().isEmpty()) {
            fixture.advanceWatermark(request.operations().stream()
                    .filter(operation -> !changedIds.contains(operation.id()))
                    .map(operation -> new DocumentRecord.Delete(seqNo, 1, operation.id(), 2))
                    .toList());
            deleteHook.run();
        }
        return new WriteResponse(
                request.operations().stream()
                        .map(operation -> changedIds.contains(operation.id())
                                ? WriteResult.ofFailure(
                                        new ApiError(409, "version_conflict_engine_exception", "changed"))
                                : new WriteResult(WriteResult.Outcome.DELETED, 2, seqNo, null))
                        .toList(),
                TIMESTAMP);
    }

    @Override
    public void setRouteToHome(List<String> via) {}

    @Override
    public void close() {
        server.close();
    }
}
