package dev.tidemark.gateway.region;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts the replicas of the generations that serve in a region.
 *
 * @param availableShardCount the shards with at least one replica that can answer
 * @param currentCount the replicas that follow the stream and have reached the read point
 * @param recoveringCount the other replicas that a live node reports
 * @param missingCount the replicas that no live node reports
 */
public record ShardHealth(
        int shardCount, int availableShardCount, int currentCount, int recoveringCount, int missingCount) {
    /** Another relay can raise the point before the replicas' reports of it have reached the relay of the status. */
    private static final int MAX_REPORT_DELAY_TICKS = 4;

    public static ShardHealth countReplicas(List<IndexMetadata> indexes, RegionStatus status) {
        int shardCount = 0;
        int availableShardCount = 0;
        int currentCount = 0;
        int reportedCount = 0;
        int placedCount = 0;
        Set<ShardId> answeringShards = findAnsweringShards(status);
        for (IndexMetadata index : indexes) {
            Generation generation = index.getActiveGeneration(status.region());
            for (ShardId shard : index.listShards(generation)) {
                List<String> nodes = generation.listReplicaNodes(status.region(), shard.shardNumber());
                shardCount++;
                availableShardCount += answeringShards.contains(shard) ? 1 : 0;
                for (String node : nodes) {
                    for (ReplicaStatus replica :
                            streamReplicas(shard, List.of(node), status).toList()) {
                        currentCount +=
                                isFollowingFromPoint(replica, status) && status.hasReachedPoint(node, replica) ? 1 : 0;
                        reportedCount++;
                    }
                }
                placedCount += nodes.size();
            }
        }
        return new ShardHealth(
                shardCount,
                availableShardCount,
                currentCount,
                reportedCount - currentCount,
                placedCount - reportedCount);
    }

    /**
     * Returns whether a replica of {@code indexes} on {@code node} cannot answer at the read point. A failed or backfilling
     * replica counts only while another one answers, because a lost shard can stay lost for as long as home is unreachable.
     */
    public static boolean hasAwaitedReplica(String node, List<IndexMetadata> indexes, RegionStatus status) {
        Set<ShardId> answeringShards = findAnsweringShards(status);
        Set<ShardId> settledShards = status.replicas().getOrDefault(node, List.of()).stream()
                .filter(replica -> isAnswering(replica, status)
                        || status.hasPassedReplica(node, replica)
                        || (replica.getState() != ReplicaStatus.State.FOLLOWING
                                && !answeringShards.contains(replica.shard())))
                .map(ReplicaStatus::shard)
                .collect(Collectors.toSet());
        return indexes.stream().anyMatch(index -> {
            Generation generation = index.getActiveGeneration(status.region());
            return index.listShards(generation).stream()
                    .anyMatch(shard -> !settledShards.contains(shard)
                            && generation
                                    .listReplicaNodes(status.region(), shard.shardNumber())
                                    .contains(node));
        });
    }

    /** Includes replicas that have moved, which answer until their new holders do. */
    private static Set<ShardId> findAnsweringShards(RegionStatus status) {
        return status.replicas().values().stream()
                .flatMap(List::stream)
                .filter(replica -> isAnswering(replica, status))
                .map(ReplicaStatus::shard)
                .collect(Collectors.toSet());
    }

    private static boolean isAnswering(ReplicaStatus replica, RegionStatus status) {
        return replica.heldTicks().contains(status.point())
                || (replica.getNewestHeldSeqNo() < status.point().seqNo()
                        && isNearPoint(replica, status, MAX_REPORT_DELAY_TICKS));
    }

    /** A {@code tickInterval} below 1 ms, such as 0, counts as 1 ms. */
    public static long countTicks(long durationMillis, Duration tickInterval) {
        return durationMillis / Math.max(1, tickInterval.toMillis());
    }

    /** Counts the shards with several copies, of which only one is within {@code maxLagTicks} of the read point. */
    public static int countShardsWithoutStandby(List<IndexMetadata> indexes, RegionStatus status, long maxLagTicks) {
        int shardCount = 0;
        for (IndexMetadata index : indexes) {
            Generation generation = index.getActiveGeneration(status.region());
            for (ShardId shard : index.listShards(generation)) {
                List<String> nodes = generation.listReplicaNodes(status.region(), shard.shardNumber());
                long nearCount = streamReplicas(shard, nodes, status)
                        .filter(replica -> isNearPoint(replica, status, maxLagTicks))
                        .count();
                shardCount += nodes.size() > 1 && nearCount == 1 ? 1 : 0;
            }
        }
        return shardCount;
    }

    private static Stream<ReplicaStatus> streamReplicas(ShardId shard, List<String> nodes, RegionStatus status) {
        return nodes.stream()
                .flatMap(node -> status.replicas().getOrDefault(node, List.of()).stream())
                .filter(replica -> replica.shard().equals(shard));
    }

    /** Returns whether {@code replica} follows the stream, and has not skipped the point. */
    private static boolean isFollowingFromPoint(ReplicaStatus replica, RegionStatus status) {
        return replica.getState() == ReplicaStatus.State.FOLLOWING
                && !replica.heldTicks().isEmpty()
                && replica.heldTicks().getFirst().seqNo() <= status.point().seqNo();
    }

    private static boolean isNearPoint(ReplicaStatus replica, RegionStatus status, long maxLagTicks) {
        return isFollowingFromPoint(replica, status)
                && replica.heldTicks().getLast().number() >= status.point().number() - maxLagTicks;
    }

    public ShardHealth withAllShardsAvailable() {
        return new ShardHealth(shardCount, shardCount, currentCount, recoveringCount, missingCount);
    }

    public boolean isAvailable() {
        return availableShardCount == shardCount;
    }

    public int getReplicaCount() {
        return currentCount + recoveringCount + missingCount;
    }
}
