package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.CatalogCache;
import dev.tidemark.channel.readpoint.ExchangeClient;
import dev.tidemark.channel.readpoint.ObservedPoint;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.RegionStatusPoller;
import dev.tidemark.channel.uplink.HomeClient;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.GatewaySettings;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Obtains a read point for each read, enforces its freshness demand, and retries it at a newer point. Thread-safe. */
public final class RegionReadExecutor implements RegionReader {
    /** How long a read is retried while a shard or the read point is unavailable, before it fails with 503. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_DELAY = Duration.ofMillis(5);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(50);

    private final RoleContext context;
    private final long staleAfterMs;
    private final ExchangeBatcher exchanges;
    private final CatalogCache catalogs;
    private final ReplicaRouter router;
    private final SlowCallMonitor monitor;
    private final RegionStatusPoller statusPoller;

    private RegionReadExecutor(RoleContext context, HomeClient home, Executor dispatcher) {
        this.context = context;
        staleAfterMs = context.settings().get(CoreSettings.STALE_AFTER).toMillis();
        ExchangeClient exchangeClient = new ExchangeClient(context);
        exchanges = new ExchangeBatcher(
                context.loop(),
                dispatcher,
                context.settings().get(GatewaySettings.READ_BATCH_INTERVAL),
                () -> exchangeClient.exchange(Tick.ZERO));
        catalogs = new CatalogCache(context);
        router = new ReplicaRouter(context);
        monitor = new SlowCallMonitor(context);
        statusPoller = RegionStatusPoller.start(context, status -> {
            router.updateStatus(status);
            home.setRouteToHome(status.link().routeToHome());
            catalogs.fetchCatalog(status.point().catalogSeqNo());
        });
    }

    /** {@code dispatcher} starts the reads that share an exchange, if they are many. */
    public static RegionReadExecutor start(RoleContext context, HomeClient home, Executor dispatcher) {
        RegionReadExecutor executor = new RegionReadExecutor(context, home, dispatcher);
        executor.monitor.start();
        return executor;
    }

    @Override
    public <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
        Read<T> read = new Read<>(demand, operation);
        read.startAttempt();
        return read.result;
    }

    @Override
    public Optional<RegionStatus> findRegionStatus() {
        return statusPoller.findStatus();
    }

    /** A status says nothing about a later point, which may have passed a re-seed. */
    private boolean hasHistoryMismatch(Tick point) {
        return findRegionStatus()
                .filter(status ->
                        status.link().historyMismatch() && status.point().seqNo() >= point.seqNo())
                .isPresent();
    }

    /** One read. Every attempt takes its point from an exchange that began after the read arrived (I4). */
    private final class Read<T> {
        private final FreshnessDemand demand;
        private final Function<ReadSession, CompletableFuture<T>> operation;
        private final long startNanoTime = context.loop().getNanoTime();
        private final CompletableFuture<ReadResult<T>> result = new CompletableFuture<>();
        private final AtomicBoolean hedged = new AtomicBoolean();
        private final AtomicBoolean retried = new AtomicBoolean();

        Read(FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
            this.demand = demand;
            this.operation = operation;
        }

        void startAttempt() {
            if (result.isDone()) {
                return;
            }
            exchanges
                    .requestPoint()
                    .thenCompose(
                            observed -> catalogs.fetchCatalog(observed.tick().catalogSeqNo())
                                    .thenAccept(catalog -> runOperation(observed, catalog)))
                    .exceptionally(failure -> {
                        if (!retryWithin(RETRY_TIMEOUT)) {
                            result.completeExceptionally(Futures.unwrapFailure(failure));
                        }
                        return null;
                    });
        }

        private void runOperation(ObservedPoint observed, Catalog catalog) {
            if (!checkDemand(describePoint(observed, catalog))) {
                return;
            }
            ReadSession session =
                    new ScatterSession(context, router, monitor, observed.tick().seqNo(), catalog, () -> {
                        if (hedged.compareAndSet(false, true)) {
                            startAttempt();
                        }
                    });
            CompletableFuture.completedFuture(session).thenCompose(operation).whenComplete((value, failure) -> {
                // The lag has grown while the operation ran, so the demand is checked against the reported value.
                ReadPoint point = describePoint(observed, catalog);
                if (failure != null) {
                    handleFailure(point, Futures.unwrapFailure(failure));
                } else if (checkDemand(point)) {
                    result.complete(new ReadResult.Success<>(point, value));
                }
            });
        }

        private void handleFailure(ReadPoint point, Throwable failure) {
            if (failure instanceof ApiException error) {
                result.complete(new ReadResult.Failure<>(point, error));
            } else if (!(failure instanceof ReplicaUnavailableException)) {
                result.completeExceptionally(failure);
            } else if (!retryWithin(RETRY_TIMEOUT.plus(demand.timeout())) && !retryOnce()) {
                String reason =
                        "no replica can answer at watermark " + point.tick().seqNo() + ": " + failure.getMessage();
                result.complete(new ReadResult.Failure<>(
                        point, new ApiException(503, "no_shard_available_action_exception", reason)));
            }
        }

        /** Returns whether {@code point} meets the demand; if not, the read waits for a newer point or is refused. */
        private boolean checkDemand(ReadPoint point) {
            Long lagMs = point.lagMs();
            Duration maxLag = demand.maxLag();
            String shortfall;
            if (demand.minWatermark() > 0 && hasHistoryMismatch(point.tick())) {
                shortfall = "it serves another history than home's, so min_watermark " + demand.minWatermark()
                        + " cannot be compared";
            } else if (point.tick().seqNo() < demand.minWatermark()) {
                shortfall =
                        "its watermark is " + point.tick().seqNo() + ", below min_watermark " + demand.minWatermark();
            } else if (maxLag != null && (lagMs == null || lagMs > maxLag.toMillis())) {
                shortfall = "its lag is " + (lagMs == null ? "unknown" : lagMs + "ms") + ", above max_lag "
                        + maxLag.toMillis() + "ms";
            } else {
                return true;
            }
            if (point.stale() || !retryWithin(demand.timeout())) {
                String reason = "region [" + point.region() + "] is not fresh enough: " + shortfall;
                result.complete(
                        new ReadResult.Failure<>(point, new ApiException(412, "stale_region_exception", reason)));
            }
            return false;
        }

        /** Schedules another attempt and returns true, unless the read is older than {@code timeout}. */
        private boolean retryWithin(Duration timeout) {
            Duration age = Duration.ofNanos(context.loop().getNanoTime() - startNanoTime);
            if (age.compareTo(timeout) >= 0) {
                return false;
            }
            retried.set(true);
            long delayNanos = Math.clamp(age.toNanos() / 32, RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos());
            context.loop().schedule(Duration.ofNanos(delayNanos), this::startAttempt);
            return true;
        }

        /**
         * A read whose first attempt was stalled past the timeout has failed only because its tick has been released.
         */
        private boolean retryOnce() {
            boolean first = retried.compareAndSet(false, true);
            if (first) {
                context.loop().execute(this::startAttempt);
            }
            return first;
        }

        private ReadPoint describePoint(ObservedPoint observed, Catalog catalog) {
            Long lagMs = hasHistoryMismatch(observed.tick())
                    ? null
                    : observed.findLagMs(context.loop().getNanoTime());
            return new ReadPoint(
                    context.node().region(), observed.tick(), catalog, lagMs, lagMs == null || lagMs > staleAfterMs);
        }
    }
}
