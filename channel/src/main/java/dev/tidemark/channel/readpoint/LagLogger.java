package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.stream.LogBackoff;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how far each stage is behind, while the region or a serving replica lags. Confined to the loop. */
final class LagLogger {
    private static final Logger LOG = LoggerFactory.getLogger(LagLogger.class);
    private static final long MIN_LAG_MS = 1_500;
    private static final long MIN_REPLICA_LAG_TICK_COUNT = 30;
    private static final int MAX_LISTED_REPLICA_COUNT = 12;

    private record ReplicaLag(String node, ShardId shard, long tickCount) {}

    private final EventLoop loop;
    private final FreshnessTracker freshness;
    private final LogBackoff regionBackoff = new LogBackoff();
    private final LogBackoff replicaBackoff = new LogBackoff();

    LagLogger(EventLoop loop, FreshnessTracker freshness) {
        this.loop = loop;
        this.freshness = freshness;
    }

    void logStages(RegionStatus status, Tick syncedTick, Catalog catalog) {
        List<ReplicaLag> replicas = listSlowestReplicas(status, syncedTick, catalog);
        boolean regionDue =
                regionBackoff.shouldLog(status.lagMs() != null && status.lagMs() > MIN_LAG_MS, loop.getNanoTime());
        boolean replicaDue = replicaBackoff.shouldLog(
                !replicas.isEmpty() && replicas.getFirst().tickCount() > MIN_REPLICA_LAG_TICK_COUNT,
                loop.getNanoTime());
        if (regionDue || replicaDue) {
            LOG.info(
                    "lag_ms {}: received from {} {}, synced {}; ticks behind the synced log: read point {}, replicas {}",
                    status.lagMs(),
                    status.link().parentNode(),
                    formatLag(status.link().receivedSeqNo()),
                    formatLag(syncedTick.seqNo()),
                    syncedTick.number() - status.point().number(),
                    replicas.stream()
                            .map(lag -> lag.node() + "/" + lag.shard() + "=" + lag.tickCount())
                            .toList());
        }
    }

    private String formatLag(long seqNo) {
        Long lagNanos = freshness.findLagNanos(seqNo);
        return lagNanos == null ? "unknown" : Duration.ofNanos(lagNanos).toMillis() + " ms";
    }

    private static List<ReplicaLag> listSlowestReplicas(RegionStatus status, Tick syncedTick, Catalog catalog) {
        Set<ShardId> servingShards = catalog.indexes().stream()
                .flatMap(index -> index.listShards(index.getActiveGeneration(status.region())).stream())
                .collect(Collectors.toSet());
        return status.replicas().entrySet().stream()
                .flatMap(entry -> entry.getValue().stream()
                        .filter(replica -> servingShards.contains(replica.shard())
                                && !replica.heldTicks().isEmpty())
                        .map(replica -> new ReplicaLag(
                                entry.getKey(),
                                replica.shard(),
                                syncedTick.number()
                                        - replica.heldTicks().getLast().number())))
                .filter(lag -> lag.tickCount() > 1)
                .sorted(Comparator.comparingLong(ReplicaLag::tickCount).reversed())
                .limit(MAX_LISTED_REPLICA_COUNT)
                .toList();
    }
}
