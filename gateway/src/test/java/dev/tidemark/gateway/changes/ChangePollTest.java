package dev.tidemark.gateway.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.gateway.http.HttpServer;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.mapping.AnalysisBudget;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Its reader repeats each read, as one does whose lag has grown beyond {@code max_lag}. */
class ChangePollTest implements RegionReader {
    private static final int CHANGE_COUNT = 10_000;
    private static final int ATTEMPT_COUNT = 100;
    private static final double MEMORY_BYTES = 48e6;
    private static final long WATERMARK = 1 + CHANGE_COUNT;
    private static final Topology TOPOLOGY = new Topology(
            "eu", List.of(new NodeSpec("eu-1", "eu", List.of(Role.GATEWAY), "127.0.0.1", 1, 0, 0, Map.of())));
    private static final Generation GENERATION =
            new Generation(1, 1, new Layout(1, 1, false, "{}", "{}"), Generation.Source.HOME, Map.of());
    private static final Catalog CATALOG = Catalog.create(
            1,
            History.EMPTY.appendEpoch(7, 1),
            TOPOLOGY,
            List.of(new IndexMetadata(1, "items", List.of(GENERATION), Map.of("eu", 1), null)),
            Settings.DEFAULTS);

    private Catalog catalog = CATALOG;

    /** The steps of analysis that the first attempt has taken on the reader's thread. */
    private volatile long readerStepCount;

    @Test
    void releasesTheMemoryOfEachDiscardedPage() throws IOException {
        assertPageHasAllChanges();
    }

    @Test
    void compilesADefinitionWithHiddenFieldsOnAnotherThread() throws IOException {
        String settings = "{'analysis': {'filter': {'feed': {'type': 'synonym', 'synonyms': ["
                + "'coat, jacket', ".repeat(2_000) + "'hat, cap']}}}}";
        Layout layout =
                new Layout(1, 1, false, settings.replace('\'', '"'), "{\"_source\": {\"excludes\": [\"cost\"]}}");
        catalog = CATALOG.withIndexes(
                List.of(new IndexMetadata(1, "items", List.of(GENERATION.withLayout(layout)), Map.of("eu", 1), null)));

        assertPageHasAllChanges();

        assertThat(readerStepCount).isLessThan(1_000);
    }

    private void assertPageHasAllChanges() throws IOException {
        RoleContext context =
                new SimulatedNetwork(new Simulation(1), TOPOLOGY).startRole("eu-1", Role.GATEWAY, Settings.DEFAULTS);
        Executor workers = ForkJoinPool.commonPool();
        Batch batch = Batch.encodeRecords(LongStream.rangeClosed(2, WATERMARK)
                .mapToObj(seqNo -> new DocumentRecord.Delete(seqNo, 1, Long.toString(seqNo), 1))
                .toList());
        ChangeFeed feed = new ChangeFeed(
                context,
                this,
                new ReadProtocol(Settings.DEFAULTS),
                workers,
                new ChangeCache(
                        "eu",
                        (_, _) -> CompletableFuture.completedFuture(new BatchPage(7, 0, List.of(batch), null)),
                        workers),
                new ShardProbes(() -> 0),
                new WatermarkMonitor(new RegionWaiter(this, context.loop()), context.loop()),
                context.metrics().counter("changes"));
        Route route = Route.of(
                "GET /{index}/_changes",
                Access.READ,
                ChangeQuery.PARAMETERS,
                request -> new ChangePoll(feed, request).start());
        String ratio = String.format(
                Locale.ROOT, "%.9f", MEMORY_BYTES / context.getHeapBudget().heapBytes());
        Settings settings = new Settings(Map.of("http.memory_ratio", ratio));

        try (HttpServer server = new HttpServer(
                        "eu-1",
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        List.of(route),
                        settings,
                        NodeMemory.createStandalone(context.getHeapBudget(), settings),
                        workers,
                        workers,
                        context.metrics());
                RawConnection connection = new RawConnection(server.getPort())) {
            RawConnection.Response response =
                    connection.execute("GET /items/_changes?after_seq_no=1&size=" + CHANGE_COUNT, "");

            assertThat(response.status()).as("%.300s", response.getText()).isEqualTo(200);
            assertThat(response.parseJson().required("changes")).hasSize(CHANGE_COUNT);
        }
    }

    @Override
    public <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
        ReadSession session = (ReadSession) Proxy.newProxyInstance(
                ReadSession.class.getClassLoader(),
                new Class<?>[] {ReadSession.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getCatalog" -> catalog;
                    case "getWatermark" -> WATERMARK;
                    case "getActiveGeneration" -> GENERATION;
                    default -> CompletableFuture.completedFuture(List.of());
                });
        AtomicReference<CompletableFuture<T>> firstAttempt = new AtomicReference<>();
        readerStepCount = AnalysisBudget.countSteps(() -> firstAttempt.set(operation.apply(session)));
        CompletableFuture<T> attempt = firstAttempt.get();
        for (int count = 1; count < ATTEMPT_COUNT; count++) {
            attempt = attempt.thenCompose(_ -> operation.apply(session));
        }
        ReadPoint point = new ReadPoint("eu", new Tick(WATERMARK, 1, 1), CATALOG, 0L, false);
        return attempt.thenApply(value -> new ReadResult.Success<>(point, value));
    }

    @Override
    public Optional<RegionStatus> findRegionStatus() {
        return Optional.empty();
    }
}
