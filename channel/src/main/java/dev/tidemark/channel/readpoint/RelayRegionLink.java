package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.RegionPosition;
import dev.tidemark.channel.readpoint.RegionProtocol.ReplicaReport;
import dev.tidemark.channel.readpoint.RegionStatusPoller.PolledStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports an index node's replicas to the voting relays, and turns their replies into views. Thread-safe. */
public final class RelayRegionLink implements RegionLink {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    /** A report lists every replica, so one for each replica's tick would cost the square of their count. */
    private static final Duration REPORT_GAP_PER_REPLICA = Duration.ofNanos(200_000);

    private final RoleContext context;
    private final Consumer<View> listener;
    private final BooleanSupplier isReceiving;
    private final CatalogCache catalogs;
    private final ServedPositionStore served;
    private final long processId;

    private final Supplier<@Nullable DiskUsage> diskUsage;

    // Guarded by this.
    private final Map<ShardId, ReplicaStatus> replicas = new LinkedHashMap<>();
    private boolean reportScheduled;
    private long lastChangeReportNanos;

    // Confined to the loop.
    private final Map<String, Long> replyNanosByRelay = new HashMap<>();
    /** When the newest report that each relay has accepted was sent. */
    private final Map<String, Long> acceptedReportNanosByRelay = new HashMap<>();

    private final long startNanos;
    private long sequence;
    private @Nullable RegionPosition position;
    private @Nullable PolledStatus regionStatus;
    private @Nullable View deliveredView;

    private RelayRegionLink(
            RoleContext context,
            Disk disk,
            Executor diskExecutor,
            BooleanSupplier isReceiving,
            Supplier<@Nullable DiskUsage> diskUsage,
            Consumer<View> listener) {
        served = new ServedPositionStore(context.loop(), disk, diskExecutor);
        this.context = context;
        this.listener = listener;
        this.isReceiving = isReceiving;
        this.diskUsage = diskUsage;
        catalogs = new CatalogCache(context);
        processId = context.random().nextLong();
        startNanos = context.loop().getNanoTime();
        lastChangeReportNanos = startNanos;
    }

    /**
     * Starts reporting. {@code listener} runs on the loop whenever the view changes, and after each poll of
     * the region's status. Its first view already lists the replicas of the other nodes. No view contradicts a point that {@code disk}
     * records, unless it carries a re-seed.
     *
     * @param diskExecutor has no other work, whose delay would count as a hung disk
     * @param isReceiving tells, on the loop, whether records can reach this node
     * @param diskUsage must not block
     */
    public static RelayRegionLink start(
            RoleContext context,
            Disk disk,
            Executor diskExecutor,
            BooleanSupplier isReceiving,
            Supplier<@Nullable DiskUsage> diskUsage,
            Consumer<View> listener) {
        RelayRegionLink link = new RelayRegionLink(context, disk, diskExecutor, isReceiving, diskUsage, listener);
        context.loop().schedulePeriodically(LivenessTimeouts.POLL_INTERVAL, link::sendReport);
        new RegionStatusPoller(context, Integer.MAX_VALUE, status -> {
                    link.regionStatus = status;
                    link.deliverView();
                })
                .startPolling();
        return link;
    }

    @Override
    public synchronized void updateReplica(ReplicaStatus status) {
        ReplicaStatus previous = replicas.put(status.shard(), status);
        if (previous == null
                || previous.getState() != status.getState()
                || previous.getNewestHeldSeqNo() != status.getNewestHeldSeqNo()) {
            scheduleReport();
        }
    }

    @Override
    public synchronized void removeReplica(ShardId shard) {
        replicas.remove(shard);
        scheduleReport();
    }

    private void scheduleReport() {
        if (!reportScheduled) {
            reportScheduled = true;
            long gapNanos = Math.min(
                    replicas.size() * REPORT_GAP_PER_REPLICA.toNanos(), LivenessTimeouts.POLL_INTERVAL.toNanos());
            long nowNanos = context.loop().getNanoTime();
            long delayNanos = Math.max(0, lastChangeReportNanos + gapNanos - nowNanos);
            lastChangeReportNanos = nowNanos + delayNanos;
            context.loop().schedule(Duration.ofNanos(delayNanos), this::sendChangeReport);
        }
    }

    private void sendChangeReport() {
        synchronized (this) {
            reportScheduled = false;
        }
        sendReport();
    }

    private void sendReport() {
        Tick point = position == null ? Tick.ZERO : position.point();
        List<ReplicaStatus> statuses;
        synchronized (this) {
            statuses = replicas.values().stream()
                    .map(status -> status.omitTicksBefore(point))
                    .toList();
        }
        sequence++;
        long delayMicros = context.resources().getLoadState().searchDelayMicros();
        boolean canProgress = isReceiving.getAsBoolean() && !served.isDiskHung();
        long nowNanos = context.loop().getNanoTime();
        for (String relay :
                context.getTopology().listVotingRelays(context.node().region())) {
            long replyAgeNanos = nowNanos - replyNanosByRelay.computeIfAbsent(relay, _ -> nowNanos);
            boolean connected = canProgress
                    && replyAgeNanos < context.loop().scaleTimeout(LivenessTimeouts.INDEX_NODE_TIMEOUT.toNanos());
            ReplicaReport report = new ReplicaReport(
                    processId, sequence, connected, served.getPosition(), statuses, delayMicros, diskUsage.get());
            context.endpoint()
                    .call(new Address(relay, Role.RELAY), Lane.CONTROL, report, REPORT_TIMEOUT)
                    .whenComplete((reply, failure) -> context.loop().execute(() -> {
                        if (failure == null || Futures.unwrapFailure(failure) instanceof ApiException) {
                            replyNanosByRelay.put(relay, context.loop().getNanoTime());
                        }
                        if (failure == null) {
                            acceptedReportNanosByRelay.merge(relay, nowNanos, Math::max);
                            acceptPosition(reply);
                        }
                    }));
        }
    }

    private void acceptPosition(RegionPosition reply) {
        RegionPosition previous = position == null ? reply : position;
        Tick point = Tick.selectNewer(previous.point(), reply.point());
        Tick latestTick = Tick.selectNewer(point, Tick.selectNewer(previous.latestTick(), reply.latestTick()));
        position = new RegionPosition(point, latestTick);
        if (deliveredView == null
                || !deliveredView.point().equals(point)
                || !deliveredView.latestTick().equals(latestTick)) {
            deliverView();
        }
    }

    private void deliverView() {
        if (position == null || regionStatus == null) {
            return;
        }
        CompletableFuture<Catalog> pointCatalog =
                catalogs.fetchCatalog(position.point().catalogSeqNo());
        CompletableFuture<Catalog> latestCatalog =
                catalogs.fetchCatalog(position.latestTick().catalogSeqNo());
        if (!isFetched(pointCatalog) || !isFetched(latestCatalog)) {
            CompletableFuture.allOf(pointCatalog, latestCatalog)
                    .thenRun(() -> context.loop().execute(this::deliverView));
            Tick point = position.point();
            pointCatalog.whenComplete((_, failure) -> {
                if (failure != null) {
                    context.loop().execute(() -> forgetPoint(point));
                }
            });
            return;
        }
        deliveredView = new View(
                position.point(),
                pointCatalog.join(),
                latestCatalog.join(),
                position.latestTick(),
                regionStatus.status().replicas(),
                Math.min(regionStatus.nanoTime(), getMajorityReplyNanos()));
        served.raisePosition(new ServedPosition(
                pointCatalog.join().history(), position.point().seqNo()));
        listener.accept(deliveredView);
    }

    /**
     * Only a relay that is down may have the catalog of {@code point}. The region then needs a newer point, and so this
     * node's replicas. A view may name any older point, because a relay's own may be outdated too.
     */
    private void forgetPoint(Tick point) {
        Tick deliveredPoint = deliveredView == null ? Tick.ZERO : deliveredView.point();
        if (position != null && position.point().equals(point) && !point.equals(deliveredPoint)) {
            position = new RegionPosition(deliveredPoint, position.latestTick());
            deliverView();
        }
    }

    /** A point is synced on a majority of the relays, so the replies of any majority include a tick at or past it. */
    private long getMajorityReplyNanos() {
        long[] sentNanos = context.getTopology().listVotingRelays(context.node().region()).stream()
                .mapToLong(relay -> acceptedReportNanosByRelay.getOrDefault(relay, startNanos))
                .sorted()
                .toArray();
        return sentNanos[(sentNanos.length - 1) / 2];
    }

    private static boolean isFetched(CompletableFuture<Catalog> catalog) {
        return catalog.state() == CompletableFuture.State.SUCCESS;
    }
}
