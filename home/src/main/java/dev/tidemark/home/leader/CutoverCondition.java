package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether one region can switch to one generation, and logs what it waits for. Confined to the loop. */
final class CutoverCondition {
    private static final Logger LOG = LoggerFactory.getLogger(CutoverCondition.class);

    /** How long a cutover waits for a replica that is down or has failed, while every other one is current. */
    private static final Duration MISSING_REPLICA_TIMEOUT = Duration.ofSeconds(10);

    /** How long it waits for a replica that is behind, from when each shard first had a majority of current ones. */
    private static final Duration LAGGING_REPLICA_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration LOG_INTERVAL = Duration.ofSeconds(30);
    private static final int MAX_LOGGED_REPLICA_COUNT = 24;

    private record ReplicaId(ShardId shard, String node) {
        @Override
        public String toString() {
            return shard + " on " + node;
        }
    }

    /** By relay, because one that is cut off from the others sees only some of the replicas. */
    private final Map<String, Long> usableSinceNanos = new HashMap<>();

    /** A replica that fails again and again, as on a full disk, would restart the timeout each time it reopens. */
    private final Set<ReplicaId> failedReplicas = new HashSet<>();

    private @Nullable Long firstMajorityNanos;
    private @Nullable Long lastLogNanos;

    /** Takes a report with the {@code replicas} of the target generation, and returns whether the region is ready. */
    boolean evaluateReport(
            IndexMetadata index,
            RegionStatus status,
            Map<ShardId, Map<String, ReplicaStatus>> replicas,
            Predicate<ReplicaStatus> isCurrent,
            long nowNanos) {
        Generation target = index.getNextGeneration(status.region());
        List<ReplicaId> awaitedReplicas = new ArrayList<>();
        boolean usable = true;
        boolean hasMajorities = true;
        for (ShardId shard : index.listShards(target)) {
            List<String> nodes = target.listReplicaNodes(status.region(), shard.shardNumber());
            int currentCount = 0;
            int laggingCount = 0;
            for (String node : nodes) {
                ReplicaId id = new ReplicaId(shard, node);
                ReplicaStatus replica = replicas.getOrDefault(shard, Map.of()).get(node);
                if (replica != null && isCurrent.test(replica)) {
                    currentCount++;
                    continue;
                }
                awaitedReplicas.add(id);
                if (replica != null && replica.getState() == ReplicaStatus.State.FAILED) {
                    failedReplicas.add(id);
                }
                laggingCount += replica != null && !failedReplicas.contains(id) ? 1 : 0;
            }
            usable &= nodes.isEmpty() || (currentCount > 0 && laggingCount == 0);
            // With one current replica, a node that misses a single report would end the wait for the second.
            hasMajorities &= currentCount > Math.max(1, laggingCount);
        }
        long sinceNanos = usableSinceNanos.computeIfAbsent(status.relayNode(), _ -> nowNanos);
        if (!usable) {
            usableSinceNanos.remove(status.relayNode());
        }
        boolean ready = awaitedReplicas.isEmpty()
                || (usable && nowNanos - sinceNanos >= MISSING_REPLICA_TIMEOUT.toNanos())
                || (hasMajorities && recordMajorities(nowNanos) >= LAGGING_REPLICA_TIMEOUT.toNanos());
        if (!ready) {
            maybeLogAwaitedReplicas(index, status.region(), awaitedReplicas, nowNanos);
        }
        return ready;
    }

    /** Returns the nanoseconds since the first call. */
    private long recordMajorities(long nowNanos) {
        if (firstMajorityNanos == null) {
            firstMajorityNanos = nowNanos;
        }
        return nowNanos - firstMajorityNanos;
    }

    private void maybeLogAwaitedReplicas(IndexMetadata index, String region, List<ReplicaId> replicas, long nowNanos) {
        if (lastLogNanos == null) {
            lastLogNanos = nowNanos;
        } else if (nowNanos - lastLogNanos >= LOG_INTERVAL.toNanos()) {
            lastLogNanos = nowNanos;
            LOG.info(
                    "The cutover of index [{}] in [{}] waits for {} replicas that are not current: {}",
                    index.name(),
                    region,
                    replicas.size(),
                    replicas.stream().limit(MAX_LOGGED_REPLICA_COUNT).toList());
        }
    }
}
