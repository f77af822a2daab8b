package dev.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.gateway.RawConnection.Response;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.protocol.home.CatalogChangeRequest;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.GetRebuildRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.RebuildStatus;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Tests the endpoints over HTTP, with a scripted home and region. */
@Timeout(60)
class GatewayRoleTest implements HomeClient, RegionReader {
    private static final Topology TOPOLOGY = new Topology(
            "us", List.of(new NodeSpec("eu-1", "eu", List.of(Role.GATEWAY), "127.0.0.1", 1, 0, 0, Map.of())));
    private static final Generation GENERATION = new Generation(
            1,
            1,
            new Layout(1, 1, false, "{}", "{}"),
            Generation.Source.HOME,
            Map.of("eu", List.of(List.of("a", "b"))));
    private static final long EPOCH_ID = 7;
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(EPOCH_ID, 0, 0);
    private static final Catalog CATALOG = Catalog.create(
            1,
            History.EMPTY.appendEpoch(EPOCH_ID, 1),
            TOPOLOGY,
            List.of(new IndexMetadata(1, "items", List.of(GENERATION), Map.of("eu", 1), null)),
            Settings.DEFAULTS);

    private record HomeCall(Request<?> request, boolean idempotent, CompletableFuture<Object> response) {
        List<WriteOperation> getOperations() {
            return ((WriteRequest) request).operations();
        }

        /** Saves each operation at the position that its id spells. */
        void saveOperations() {
            response.complete(new WriteResponse(
                    getOperations().stream()
                            .map(operation -> new WriteResult(
                                    WriteResult.Outcome.CREATED, 1, Long.parseLong(operation.id()), null))
                            .toList(),
                    TIMESTAMP));
        }
    }

    private final BlockingQueue<HomeCall> homeCalls = new LinkedBlockingQueue<>();
    private final ThreadEventLoop loop = new ThreadEventLoop("gateway-test");
    private volatile Tick point = new Tick(5, 1, 1);
    private volatile Catalog catalog = CATALOG;
    private volatile long lagMs = 100;
    private volatile Map<String, List<ReplicaStatus>> replicas = Map.of();
    private volatile List<String> unavailableNodes = List.of();

    private volatile boolean readsSucceed;

    /** Whether the next read never ends. */
    private final AtomicBoolean nextReadHangs = new AtomicBoolean();

    private final Semaphore readCount = new Semaphore(0);

    private RoleContext context;
    private GatewayRole gateway;
    private RawConnection connection;

    @BeforeEach
    void startGateway() throws IOException {
        connectGateway(
                new SimulatedNetwork(new Simulation(1), TOPOLOGY).startRole("eu-1", Role.GATEWAY, Settings.DEFAULTS));
    }

    private void connectGateway(RoleContext simulated) throws IOException {
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        context = new RoleContext(
                simulated.node(),
                simulated.membership(),
                simulated.settings(),
                simulated.endpoint(),
                loop,
                simulated.random(),
                metrics,
                new ThreadResources(simulated.node().roles(), simulated.settings(), metrics));
        gateway = new GatewayRole(context, this, this);
        connection = new RawConnection(gateway.getPort());
    }

    @Test
    void isReadyOnceItReachesAnIndexNodeEvenIfTheRegionIsStale() throws IOException {
        assertThat(fetchReadinessStatus()).isEqualTo(503);

        replicas = Map.of("a", List.of());
        lagMs = 600_000;
        assertThat(fetchReadinessStatus()).isEqualTo(200);
    }

    @Test
    void isReadyOnlyAfterItsOwnReplicasAndRolesHaveRecoveredOnce() throws IOException {
        Generation generation = new Generation(
                1, 1, GENERATION.layout(), Generation.Source.HOME, Map.of("eu", List.of(List.of("a", "eu-1"))));
        catalog =
                CATALOG.withIndexes(List.of(new IndexMetadata(1, "items", List.of(generation), Map.of("eu", 1), null)));
        replicas = Map.of("a", reportReplica(5), "eu-1", List.of());
        assertThat(fetchReadinessStatus()).as("without its replica").isEqualTo(503);

        replicas = Map.of("a", reportReplica(5), "eu-1", reportReplica(5));
        unavailableNodes = List.of("eu-1");
        assertThat(fetchReadinessStatus()).as("while its relay recovers").isEqualTo(503);

        unavailableNodes = List.of("b");
        assertThat(fetchReadinessStatus()).isEqualTo(200);

        replicas = Map.of("a", reportReplica(5), "eu-1", List.of());
        assertThat(fetchReadinessStatus()).as("after it has recovered once").isEqualTo(200);
    }

    @Test
    void answersAWaitingRequestForChangesWhenItStops() throws Exception {
        readsSucceed = true;
        connection.sendRequest("GET /items/_changes?after_seq_no=9&wait=5m", "");
        // The second read polls the watermark.
        readCount.acquire(2);
        CompletableFuture<Void> stop = CompletableFuture.runAsync(gateway::close, task -> new Thread(task).start());

        assertThat(connection
                        .readResponse()
                        .parseJson()
                        .required("cursor_seq_no")
                        .asLong())
                .isEqualTo(9);
        connection.close();
        stop.join();
        startGateway();
    }

    @Test
    void answersAWaitingRequestForHealthWhenItStops() throws Exception {
        connection.sendRequest("GET /_cluster/health?wait_for_status=green&timeout=5m", "");
        await().atMost(Duration.ofSeconds(30))
                .until(() -> context.metrics()
                                .get("tidemark.http.inflight.requests")
                                .gauge()
                                .value()
                        == 1);
        CompletableFuture<Void> stop = CompletableFuture.runAsync(gateway::close, task -> new Thread(task).start());

        assertThat(connection.readResponse().getText()).contains("503", "this gateway has stopped");
        connection.close();
        stop.join();
        startGateway();
    }

    /** The gateway closes a connection after a request without a key. */
    private int fetchReadinessStatus() throws IOException {
        connection.sendText(RawConnection.formatHead("GET /_ready?cache_key=1", 0));
        int status = connection.readResponse().status();
        connection.close();
        connection = new RawConnection(gateway.getPort());
        return status;
    }

    @AfterEach
    void stopGateway() throws IOException {
        connection.close();
        gateway.close();
        loop.close();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        if (request instanceof WriteRequest write && write.delivery() == null) {
            return CompletableFuture.completedFuture(
                    request.getResponseType().cast(new WriteResponse(List.of(), TIMESTAMP)));
        }
        HomeCall call = new HomeCall(request, idempotent, new CompletableFuture<>());
        homeCalls.add(call);
        return call.response().thenApply(request.getResponseType()::cast);
    }

    @Override
    public void setRouteToHome(List<String> via) {}

    @Override
    public <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
        if (nextReadHangs.getAndSet(false)) {
            readCount.release();
            return new CompletableFuture<>();
        }
        if (readsSucceed) {
            readCount.release();
            ReadSession session = (ReadSession) Proxy.newProxyInstance(
                    ReadSession.class.getClassLoader(),
                    new Class<?>[] {ReadSession.class},
                    (_, method, _) -> method.getName().equals("getCatalog") ? catalog : (Object) point.seqNo());
            return operation
                    .apply(session)
                    .thenApply(value ->
                            new ReadResult.Success<>(new ReadPoint("eu", point, catalog, lagMs, false), value));
        }
        return CompletableFuture.completedFuture(new ReadResult.Failure<>(
                new ReadPoint("eu", point, catalog, lagMs, false),
                new ApiException(412, "stale_region_exception", demand.toString())));
    }

    @Override
    public CompletableFuture<Boolean> probeShards(String indexName) {
        return CompletableFuture.completedFuture(!replicas.isEmpty());
    }

    @Override
    public Optional<RegionStatus> findRegionStatus() {
        LinkStatus link = new LinkStatus(null, null, List.of(), 5, 0, 0, 0, false);
        return Optional.of(
                new RegionStatus("eu", "eu-1", point, lagMs, Map.of("items", 1), link, replicas, unavailableNodes));
    }

    private static String formatBulk(int itemCount) {
        return IntStream.rangeClosed(1, itemCount)
                .mapToObj("{\"index\":{\"_id\":\"%d\"}}\n{}\n"::formatted)
                .collect(Collectors.joining());
    }

    @Test
    void sendsALargeBulkInOrderAndStopsAtAnUnknownOutcome() throws Exception {
        connection.sendRequest("POST /items/_bulk", "{\"delete\":{}}\n" + formatBulk(5_000));
        HomeCall first = homeCalls.take();
        assertThat(first.idempotent()).isFalse();
        assertThat(homeCalls).isEmpty();
        first.saveOperations();
        homeCalls.take().response().completeExceptionally(new ApiException(500, "defect", "after the commit"));

        JsonNode items = connection.readResponse().parseJson().required("items");

        assertThat(homeCalls).isEmpty();
        assertThat(items.requiredAt("/0/delete/status").asInt()).isEqualTo(400);
        for (int id = 1; id <= 5_000; id++) {
            JsonNode item = items.get(id).required("index");
            assertThat(item.required("_id").asInt()).isEqualTo(id);
            assertThat(item.required("status").asInt()).isEqualTo(id <= 2_000 ? 201 : id <= 4_000 ? 503 : 429);
            assertThat(item.path("_seq_no").asInt(0)).isEqualTo(id <= 2_000 ? id : 0);
        }
    }

    @Test
    void reservesTheNamesAndErrorsThatABulkResponseRepeats() throws Exception {
        connection.close();
        gateway.close();
        String ratio =
                String.format(Locale.ROOT, "%.9f", 4e6 / context.getHeapBudget().heapBytes());
        RoleContext simulated = new SimulatedNetwork(new Simulation(1), TOPOLOGY)
                .startRole("eu-1", Role.GATEWAY, new Settings(Map.of("http.memory_ratio", ratio)));
        connectGateway(simulated);

        connection.sendRequest("POST /" + "a".repeat(2_000) + "/_bulk", formatBulk(2_000));
        assertThat(connection.readResponse().parseJson().path("status").asInt(200))
                .isEqualTo(413);

        connection.sendRequest("POST /items/_bulk", formatBulk(1_000));
        List<WriteResult> results = new ArrayList<>(Collections.nCopies(
                1_000,
                WriteResult.ofFailure(
                        ApiException.illegalArgument("x".repeat(10_000)).toError())));
        results.set(0, new WriteResult(WriteResult.Outcome.CREATED, 1, 1, null));
        homeCalls.take().response().complete(new WriteResponse(results, TIMESTAMP));

        JsonNode items = connection.readResponse().parseJson().required("items");
        assertThat(items.requiredAt("/0/index/status").asInt()).isEqualTo(201);
        assertThat(items.requiredAt("/999/index/status").asInt()).isEqualTo(400);
        assertThat(items.requiredAt("/999/index/error/reason").asString()).contains("http.memory_ratio");
    }

    @Test
    void leavesAQuarterOfTheRequestsToNormalWrites() throws Exception {
        connection.close();
        gateway.close();
        connectGateway(new SimulatedNetwork(new Simulation(1), TOPOLOGY)
                .startRole("eu-1", Role.GATEWAY, new Settings(Map.of("http.max_concurrent_requests", "8"))));
        List<RawConnection> connections = new ArrayList<>();
        for (String target : List.of(
                "POST /items/_bulk",
                "PUT /items/_doc/1",
                "POST /items/_doc",
                "PUT /items/_create/1",
                "POST /items/_update/1",
                "DELETE /items/_doc/1")) {
            connections.add(new RawConnection(gateway.getPort()));
            connections
                    .getLast()
                    .sendRequest(
                            target + "?priority=low",
                            target.endsWith("_bulk")
                                    ? formatBulk(2)
                                    : target.startsWith("DELETE") ? "" : "{\"doc\":{}}");
            assertThat(((WriteRequest) homeCalls.take().request()).lowPriority())
                    .as(target)
                    .isTrue();
        }

        connection.sendRequest("PUT /items/_doc/1?priority=low", "{}");
        assertThat(connection.readResponse().getText())
                .contains("429", "three quarters of [http.max_concurrent_requests]");
        connection.sendRequest("PUT /items/_doc/1?priority=high", "{}");
        assertThat(connection.readResponse().getText()).contains("400", "[priority]", "[low] or [normal]");
        connection.sendRequest("PUT /items/_doc/1", "{}");
        homeCalls.take().saveOperations();
        assertThat(connection.readResponse().status()).isEqualTo(201);
        for (RawConnection lowConnection : connections) {
            lowConnection.close();
        }
    }

    @Test
    void reportsTheFailedRebuildOfAMappingUpdate() throws Exception {
        IndexMetadata index = CATALOG.getIndex("items");
        String mappings = "{\"dynamic\":\"strict\"}";
        Generation target =
                new Generation(2, 2, new Layout(1, 1, false, mappings, mappings), Generation.Source.HOME, Map.of());
        Catalog begun =
                CATALOG.replaceIndex(index.withGenerations(List.of(GENERATION, target), Map.of("eu", 1), null), 2);
        Rebuild failed = new Rebuild(
                2, Rebuild.State.FAILED, false, List.of(), "document [7] does not fit", List.of(), null, 0, Map.of());
        catalog = CATALOG.replaceIndex(index.withGenerations(List.of(GENERATION), Map.of("eu", 1), failed), 3);

        connection.sendRequest("PUT /items/_mapping?timeout=20s", mappings);
        homeCalls.take().response().complete(new CatalogResponse(CATALOG, 1));
        homeCalls
                .take()
                .response()
                .complete(new CatalogChangeRequest.Result(new CatalogResponse(begun, 2), null, TIMESTAMP));

        Response response = connection.readResponse();
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.getText()).contains("document [7] does not fit");
    }

    @Test
    void acknowledgesASourceFilterOnlyOnceEveryRegionAppliesIt() throws Exception {
        String mappings = "{\"_source\":{\"excludes\":[\"phone\"]}}";
        Generation target =
                new Generation(2, 2, new Layout(1, 1, false, mappings, mappings), Generation.Source.HOME, Map.of());
        catalog = CATALOG.replaceIndex(
                CATALOG.getIndex("items").withGenerations(List.of(target), Map.of("eu", 2), null), 2);
        for (List<String> exposingRegions : List.of(List.of("ap"), List.<String>of())) {
            connection.sendRequest("PUT /items/_mapping?timeout=300ms", mappings);
            Thread responder =
                    Thread.startVirtualThread(() -> answerHomeCalls(request -> request instanceof GetRebuildRequest
                            ? new RebuildStatus(2, RebuildStatus.State.BUILDING, null, Map.of(), exposingRegions)
                            : new CatalogResponse(catalog, 2)));
            JsonNode response = connection.readResponse().parseJson();
            responder.interrupt();
            responder.join();

            assertThat(response.required("acknowledged").asBoolean()).isEqualTo(exposingRegions.isEmpty());
        }
    }

    /** Returns once the thread is interrupted. */
    private void answerHomeCalls(Function<Request<?>, Object> responseFactory) {
        try {
            while (true) {
                HomeCall call = homeCalls.take();
                call.response().complete(responseFactory.apply(call.request()));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Test
    void acknowledgesASettingOnlyOnceThisRegionServesIt() throws Exception {
        for (long tickSeqNo : List.of(point.seqNo() + 1, point.seqNo())) {
            connection.sendRequest("PUT /items/_settings?timeout=300ms", "{\"number_of_replicas\": 2}");
            homeCalls
                    .take()
                    .response()
                    .complete(
                            new CatalogChangeRequest.Result(new CatalogResponse(CATALOG, tickSeqNo), null, TIMESTAMP));

            assertThat(connection
                            .readResponse()
                            .parseJson()
                            .required("acknowledged")
                            .asBoolean())
                    .isEqualTo(tickSeqNo == point.seqNo());
        }
    }

    @Test
    void recordsAMultiSearchAndASearchWhoseClientHasLeft() throws Exception {
        nextReadHangs.set(true);
        connection.sendRequest("POST /items/_search", "{}");
        readCount.acquire();
        connection.close();
        await().atMost(Duration.ofSeconds(30)).until(() -> countRecordedSearches() == 1);

        readsSucceed = true;
        connection = new RawConnection(gateway.getPort());
        assertThat(connection
                        .execute("POST /_msearch", "{\"index\":\"items\"}\n{\"timeout\":\"invalid\"}\n")
                        .status())
                .isEqualTo(200);
        assertThat(countRecordedSearches()).isEqualTo(2);
    }

    private long countRecordedSearches() {
        return context.metrics().find("tidemark.search.requests").tag("index", "items").timers().stream()
                .mapToLong(Timer::count)
                .sum();
    }

    @Test
    void coalescesConcurrentSingleWrites() throws Exception {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        loop.execute(gate::join);
        List<RawConnection> connections = new ArrayList<>();
        for (int id = 1; id <= 50; id++) {
            connections.add(new RawConnection(gateway.getPort()));
            connections.getLast().sendRequest("PUT /items/_doc/" + id, "{}");
        }
        await().until(() ->
                context.metrics().get("tidemark.http.inflight.requests").gauge().value() == 50);
        gate.complete(null);
        int callCount = 0;
        for (int savedCount = 0; savedCount < 50; callCount++) {
            HomeCall call = homeCalls.take();
            call.saveOperations();
            savedCount += call.getOperations().size();
        }
        assertThat(callCount).isLessThan(50);
        for (int id = 1; id <= 50; id++) {
            try (RawConnection client = connections.get(id - 1)) {
                assertThat(client.readResponse().parseJson().required("_seq_no").asInt())
                        .isEqualTo(id);
            }
        }
    }

    @Test
    void aRefreshSucceedsOnlyOnceTheWriteIsSearchable() throws Exception {
        connection.sendRequest("PUT /items/_doc/9?refresh=wait_for&timeout=200ms", "{}");
        homeCalls.take().saveOperations();
        assertThat(connection.readResponse().getText()).contains("504", "saved at seq_no [9]");

        connection.sendRequest("PUT /items/_doc/4?refresh&timeout=200ms", "{}");
        homeCalls.take().saveOperations();
        assertThat(connection.readResponse().getText()).contains("504", "saved at seq_no [4]");

        replicas = Map.of("a", reportReplica(10));
        connection.sendRequest("PUT /items/_doc/9?refresh", "{}");
        homeCalls.take().saveOperations();
        point = new Tick(10, 2, 1);
        assertThat(connection.readResponse().getText()).contains("\"forced_refresh\":true");
    }

    @Test
    void takesTheStricterDemandAndLabelsARefusal() throws IOException {
        connection.sendText(RawConnection.formatHead(
                "GET /items?min_watermark=7&max_lag=9s", 0, "X-Tidemark-Min-Watermark: 8", "X-Tidemark-Max-Lag: 2s"));
        Response response = connection.readResponse();
        assertThat(response.getText()).contains(describeBareDemand(7, 8));
        assertThat(response.headers())
                .containsEntry("X-Tidemark-Watermark", "5")
                .containsEntry("X-Tidemark-Generation", "1")
                .containsEntry("X-Tidemark-Lag-Ms", "100")
                .containsEntry("X-Tidemark-Stale", "false");
    }

    private static String describeBareDemand(long firstSeqNo, long secondSeqNo) {
        var positions = List.of(new History.Position(firstSeqNo, 0), new History.Position(secondSeqNo, 0));
        return new FreshnessDemand(8, positions, Duration.ofSeconds(2), Duration.ofSeconds(1)).toString();
    }

    @Test
    void returnsAndParsesAMinWatermarkWithItsEpoch() throws Exception {
        connection.sendRequest("PUT /items/_doc/4", "{}");
        homeCalls.take().saveOperations();
        assertThat(connection.readResponse().headers()).containsEntry("X-Tidemark-Min-Watermark", "4:7");

        String read = "GET /items?freshness_timeout=0s&min_watermark=";
        assertThat(connection
                        .execute(read + "4:ffffffffffffffff&min_watermark=8:7", "")
                        .getText())
                .contains(new FreshnessDemand(
                                8,
                                List.of(new History.Position(4, -1), new History.Position(8, EPOCH_ID)),
                                null,
                                Duration.ZERO)
                        .toString());
        for (String value : List.of("4:", ":7", "4:7:7", "-4:7")) {
            assertThat(connection.execute(read + value, "").getText()).as(value).contains("400", "min_watermark");
        }
    }

    @Test
    void takesTheEpochOfAMinWatermarkFromTheResponseThatSavedItsWrite() throws Exception {
        connection.sendRequest("POST /items/_bulk", formatBulk(2_001));
        homeCalls.take().saveOperations();
        WriteResult failure = WriteResult.ofFailure(
                ApiException.illegalArgument("invalid source").toError());
        homeCalls
                .take()
                .response()
                .complete(new WriteResponse(List.of(failure), new LeaderTimestamp(EPOCH_ID + 1, 0, 0)));

        assertThat(connection.readResponse().headers()).containsEntry("X-Tidemark-Min-Watermark", "2000:7");
    }

    @Test
    void takesTheStrictestOfRepeatedDemands() throws IOException {
        for (String path : List.of("/items", "/_cat/indices")) {
            String demands = "?min_watermark=8&min_watermark=7&max_lag=2s&max_lag=9s";
            assertThat(connection.execute("GET " + path + demands, "").getText())
                    .contains(describeBareDemand(8, 7));
        }
    }

    @Test
    void healthIsGreenOnlyWithEveryNodeUpAndEveryReplicaCurrent() throws IOException {
        assertThat(fetchHealth()).isEqualTo("red");
        replicas = Map.of("a", reportReplica(5), "b", reportReplica(4));
        assertThat(fetchHealth()).isEqualTo("yellow");
        assertThat(connection
                        .execute("GET /_cluster/health?wait_for_status=green&timeout=100ms", "")
                        .status())
                .isEqualTo(408);
        replicas = Map.of("a", reportReplica(5), "b", reportReplica(5));
        assertThat(fetchHealth()).isEqualTo("green");
        unavailableNodes = List.of("c");
        assertThat(fetchHealth()).isEqualTo("yellow");
        unavailableNodes = List.of();
        lagMs = 10_000;
        assertThat(fetchHealth()).isEqualTo("yellow");
    }

    @Test
    void healthNamesTheBootstrapAndNoUpgradeBeforeTheFirstCatalog() throws IOException {
        assertThat(connection.execute("GET /_cluster/health", "").getText())
                .contains("tidemark bootstrap")
                .doesNotContain("upgrade_awaits");
    }

    private String fetchHealth() throws IOException {
        return connection
                .execute("GET /_cluster/health", "")
                .parseJson()
                .required("status")
                .asString();
    }

    private static List<ReplicaStatus> reportReplica(long seqNo) {
        List<Tick> ticks = List.of(new Tick(seqNo, 1, 1));
        return List.of(
                new ReplicaStatus(new ShardId(1, 1, 0), ReplicaStatus.Phase.STREAMING, ticks, seqNo, 0, 0, 0, 0, null));
    }

    @Test
    void removesTheByteOrderMarkOfASource() throws Exception {
        for (var request : Map.of(
                        "PUT /items/_doc/1", "\uFEFF{}", "POST /items/_bulk", "{\"index\":{\"_id\":\"1\"}}\n\uFEFF{}\n")
                .entrySet()) {
            connection.sendRequest(request.getKey(), request.getValue());
            HomeCall call = homeCalls.take();
            assertThat(call.getOperations().getFirst().body()).asString().isEqualTo("{}");
            call.saveOperations();
            connection.readResponse();
        }
    }

    @Test
    void refusesMonthsAsAReplacementTimeout() throws IOException {
        String body = "{\"persistent\": {\"placement.replace_after\": \"1M\"}}";
        assertThat(connection.execute("PUT /_cluster/settings?timeout=1s", body).getText())
                .contains("the unit [M] of [1M]");
        assertThat(homeCalls).isEmpty();
    }

    @Test
    void refusesAnOversizedSettingWithoutCallingHome() throws IOException {
        String body = "{\"persistent\": {\"index.replicas_by_region\": \"" + "eu:1,".repeat(5000) + "eu:1\"}}";
        assertThat(connection.execute("PUT /_cluster/settings?timeout=1s", body).getText())
                .contains("more than 16384 characters");
        assertThat(homeCalls).isEmpty();
    }

    @Test
    void reportsItsOwnRegionWhileHomeIsUnreachable() throws Exception {
        connection.sendRequest("GET /_replication", "");
        homeCalls.take().response().completeExceptionally(ApiException.unavailable("no leader"));
        JsonNode status = connection.readResponse().parseJson();
        assertThat(status.required("leader").isNull()).isTrue();
        assertThat(status.requiredAt("/regions/eu/state").asString()).isEqualTo("unreachable");
        assertThat(status.requiredAt("/regions/eu/watermark").asLong()).isEqualTo(5);
    }
}
