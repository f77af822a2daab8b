package dev.tidemark.channel.relay;

import dev.tidemark.channel.DiskProbe;
import dev.tidemark.channel.DiskThreads;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.readpoint.AckMarkerStorage;
import dev.tidemark.channel.readpoint.ReadPointService;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.channel.uplink.RoutingHomeClient;
import dev.tidemark.core.runtime.AckMarkerDirectory;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The relay role: a copy of the channel that feeds the region, and one register of its read point. Thread-safe. */
public final class RelayRole implements AutoCloseable {
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(50);

    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile LinkStatus linkStatus = new LinkStatus(null, null, List.of(), 0, 0, 0, 0, false);

    private RelayRole() {}

    /**
     * Recovers the relay's state from {@code directory}, and returns without waiting for other nodes.
     *
     * @param readPointContext has another event loop, so that a search never waits behind the streams
     */
    public static RelayRole start(RoleContext context, RoleContext readPointContext, Path directory) {
        ExecutorService logExecutor = DiskThreads.createExecutor("relay-log-disk");
        // The register has its own threads, so that a search never waits behind a replay from the log.
        ExecutorService registerExecutor = DiskThreads.createExecutor("relay-register-disk");
        Disk registerDisk = new FileDisk(directory.resolve("read-point"));
        DiskProbe diskProbe = new DiskProbe(directory);
        RelayRole role = start(
                context,
                new FileDisk(directory.resolve("log")),
                logExecutor,
                (home, status) -> new QueuedRelayObserver(
                        ReadPointService.start(
                                        readPointContext,
                                        registerDisk,
                                        new AckMarkerStorage(
                                                AckMarkerDirectory.openDisk(readPointContext.settings()),
                                                System::nanoTime),
                                        registerExecutor,
                                        home,
                                        status)
                                .reportDiskFailure(diskProbe::hasFailed),
                        readPointContext.loop()));
        role.closed
                .thenRun(logExecutor::shutdown)
                .thenRun(registerExecutor::shutdown)
                .thenRun(diskProbe::close);
        return role;
    }

    /** Starts a relay on any disk, with the observer that {@code observerFactory} creates. */
    public static RelayRole start(
            RoleContext context,
            Disk logDisk,
            Executor diskExecutor,
            BiFunction<HomeClient, Supplier<LinkStatus>, RelayObserver> observerFactory) {
        RelayRole role = new RelayRole();
        HomeClient home = new RoutingHomeClient(context);
        SegmentLog log = SegmentLog.open(context, logDisk, diskExecutor);
        role.closed.thenRun(log::close);
        RelayObserver observer = observerFactory.apply(home, role::getLinkStatus);
        context.loop().execute(() -> role.startFeed(context, log, home, observer));
        role.registerMetrics(context);
        return role;
    }

    /** Returns the relay's position in the relay tree, as of the last 50 ms. */
    public LinkStatus getLinkStatus() {
        return linkStatus;
    }

    @Override
    public void close() {
        closed.complete(null);
    }

    private void startFeed(RoleContext context, SegmentLog log, HomeClient home, RelayObserver observer) {
        log.setMinRetainedSeqNo(observer::getMinRetainedSeqNo);
        log.setSyncListener(checkpoint -> observer.onSyncedTick(checkpoint.tick()));
        context.endpoint().onRequest(DeleteScan.class, context.loop(), (_, scan) -> scan.readPage(log));
        context.endpoint().onRequest(CatalogLookup.class, context.loop(), (_, lookup) -> lookup.readCatalog(log));
        BatchService batches = new BatchService(log, context.loop());
        context.endpoint().onRequest(BatchRequest.class, context.loop(), (_, request) -> batches.readPage(request));
        RelayFeed feed = new RelayFeed(context, log, observer);
        observer.onSyncedTick(log.getCheckpoint().tick());
        linkStatus = feed.getLinkStatus();
        EventLoop.Timer timer = context.loop().schedulePeriodically(STATUS_INTERVAL, () -> {
            linkStatus = feed.getLinkStatus();
            home.setRouteToHome(linkStatus.routeToHome());
        });
        closed.thenRun(timer::cancel).thenRun(feed::close);
    }

    private void registerMetrics(RoleContext context) {
        MeterRegistry metrics = context.metrics();
        Gauge.builder("tidemark.relay.received.seq.no", () -> linkStatus.receivedSeqNo())
                .description("The end of the relay's log")
                .register(metrics);
        Gauge.builder("tidemark.relay.connected", () -> linkStatus.parentRegion() == null ? 0 : 1)
                .description("1 while records flow to the relay from home")
                .register(metrics);
        Gauge.builder("tidemark.relay.wan.active", () -> {
                    String parent = linkStatus.parentNode();
                    return parent == null || context.isInRegion(parent) ? 0 : 1;
                })
                .description("1 while the relay's parent is in another region")
                .register(metrics);
        Gauge.builder("tidemark.relay.history.mismatch", () -> linkStatus.historyMismatch() ? 1 : 0)
                .description("1 while a reachable source has another history")
                .register(metrics);
        FunctionCounter.builder("tidemark.relay.gaps", this, role -> role.linkStatus.gapCount())
                .description("Restarts of the relay's log past a gap")
                .register(metrics);
        FunctionCounter.builder("tidemark.relay.wan.bytes", this, role -> role.linkStatus.liveWanBytes())
                .tag("lane", "live")
                .register(metrics);
        FunctionCounter.builder("tidemark.relay.wan.bytes", this, role -> role.linkStatus.bulkWanBytes())
                .tag("lane", "bulk")
                .register(metrics);
    }
}
