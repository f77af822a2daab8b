package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.CatalogCache;
import dev.tidemark.channel.readpoint.ExchangeClient;
import dev.tidemark.channel.readpoint.GatewayWitness;
import dev.tidemark.channel.readpoint.ObservedPoint;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.RegionStatusPoller;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.RoleContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts the reads of a gateway, and holds what they share. Thread-safe. */
public final class RegionReadExecutor implements RegionReader {
    /** A region with a higher lag may be cut off, and is not green. */
    private static final long MAX_CONNECTED_LAG_MS = 3_000;

    private final RoleContext context;
    private final long staleAfterMs;
    private final ExchangeBatcher<ScatterSession> exchanges;
    private final CatalogCache catalogs;
    private final ReplicaRouter router;
    private final HedgeTimer hedgeTimer;
    private final RetryBudget retryBudget = new RetryBudget();
    private final ReadMetrics metrics;
    private final IndexNodeReachability reachability;
    private final RegionStatusPoller statusPoller;
    private boolean regionBehind;
    private long lagObservedNanos;

    private RegionReadExecutor(RoleContext context, HomeClient home, Executor dispatcher) {
        this.context = context;
        hedgeTimer = new HedgeTimer(context.loop());
        staleAfterMs = context.settings().get(CoreSettings.STALE_AFTER).toMillis();
        metrics = ReadMetrics.registerMeters(context.metrics());
        catalogs = new CatalogCache(context);
        ExchangeClient exchangeClient = new ExchangeClient(context, catalogs::clearCatalogs);
        GatewayWitness witness = GatewayWitness.start(context);
        exchanges = new ExchangeBatcher<>(
                context.loop(), dispatcher, context.settings().get(GatewaySettings.READ_BATCH_INTERVAL), () -> {
                    BiConsumer<Tick, Catalog> pointCheck = witness.createPointCheck();
                    return ReadMetrics.timeFuture(
                                    context.loop(), metrics.exchange(), exchangeClient.readAndAdvancePoint(Tick.ZERO))
                            .thenCompose(point -> {
                                observeLag(point.findLagMs(context.loop().getNanoTime()), home);
                                return createSession(point, pointCheck);
                            });
                });
        router = new ReplicaRouter(context);
        reachability = new IndexNodeReachability(context);
        statusPoller = RegionStatusPoller.start(context, status -> {
            reachability.observeStatus(status);
            router.updateStatus(status);
            home.setRouteToHome(status.link().routeToHome());
            observeLag(status.lagMs(), home);
            catalogs.fetchCatalog(status.point().catalogSeqNo());
        });
    }

    /** {@code dispatcher} starts the reads that share an exchange, if they are many. */
    public static RegionReadExecutor start(RoleContext context, HomeClient home, Executor dispatcher) {
        return new RegionReadExecutor(context, home, dispatcher);
    }

    @Override
    public <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
        return new RegionRead<>(this, context.loop(), demand, operation).start();
    }

    @Override
    public Optional<RegionStatus> findRegionStatus() {
        return statusPoller.findStatus().map(reachability::removeUnreachableNodes);
    }

    /** Health can turn green before the stream or this node's connections are back. Calls to home then wait for those. */
    private synchronized void observeLag(@Nullable Long lagMs, HomeClient home) {
        boolean behind = lagMs == null || lagMs > MAX_CONNECTED_LAG_MS;
        long nowNanos = context.loop().getNanoTime();
        // A gateway that is cut off from its relays too observes no lag meanwhile.
        boolean wasIsolated = TimeUnit.NANOSECONDS.toMillis(nowNanos - lagObservedNanos) > MAX_CONNECTED_LAG_MS;
        lagObservedNanos = nowNanos;
        if ((regionBehind || wasIsolated) && !behind) {
            home.restartRouteTimeout();
        }
        regionBehind = behind;
    }

    /** A status says nothing about a later point, which may have passed a re-seed. */
    boolean hasHistoryMismatch(Tick point) {
        return statusPoller
                .findStatus()
                .filter(status ->
                        status.link().historyMismatch() && status.point().seqNo() >= point.seqNo())
                .isPresent();
    }

    /** Returns a session at the point of an exchange that begins after this call. */
    CompletableFuture<ScatterSession> openSession() {
        return ReadMetrics.timeFuture(context.loop(), metrics.pointWait(), exchanges.requestPoint());
    }

    private CompletableFuture<ScatterSession> createSession(ObservedPoint point, BiConsumer<Tick, Catalog> pointCheck) {
        return catalogs.fetchCatalog(point.tick().catalogSeqNo()).thenApply(catalog -> {
            pointCheck.accept(point.tick(), catalog);
            return new ScatterSession(
                    context, router, new ReadGroup(), hedgeTimer, retryBudget, metrics, point, catalog);
        });
    }

    /** Returns the point of {@code session} with its freshness at this moment. */
    ReadPoint describePoint(ScatterSession session) {
        Tick tick = session.point().tick();
        Long lagMs = hasHistoryMismatch(tick) || session.catalog().writeHold() != null
                ? null
                : session.point().findLagMs(context.loop().getNanoTime());
        return new ReadPoint(
                context.node().region(), tick, session.catalog(), lagMs, lagMs == null || lagMs > staleAfterMs);
    }
}
