package dev.tidemark.home.catalog;

import dev.tidemark.channel.readpoint.DiskUsage;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What the index nodes of a region can take on in a move that no operator has requested.
 *
 * @param diskUsages by node. A node of release 0.3.0 has no entry, and no limit.
 * @param searchDelayMicros the mean queueing delay of searches
 */
public record RegionCapacity(Map<String, DiskUsage> diskUsages, long searchDelayMicros, int maxReplicasPerNode) {
    public static final RegionCapacity UNLIMITED = new RegionCapacity(Map.of(), 0, Integer.MAX_VALUE);

    private static final long MAX_SEARCH_DELAY_MICROS = 50_000;

    /** The space that stays free for merges, as a share of the size of a node's replicas. */
    private static final double MERGE_HEADROOM = 0.25;

    boolean isOverloaded() {
        return searchDelayMicros > MAX_SEARCH_DELAY_MICROS;
    }

    boolean hasFailedDisk(String node) {
        DiskUsage usage = diskUsages.get(node);
        return usage != null && usage.failed();
    }

    /** Returns an upper bound on the size of a shard. Without {@code currentHolders}, it is the size of the region's largest replica. */
    long estimateShardBytes(List<String> currentHolders) {
        return currentHolders.stream()
                .map(diskUsages::get)
                .filter(Objects::nonNull)
                .mapToLong(DiskUsage::largestReplicaBytes)
                .max()
                .orElseGet(() -> diskUsages.values().stream()
                        .mapToLong(DiskUsage::largestReplicaBytes)
                        .reduce(0, Math::max));
    }

    /** Returns whether {@code node} can grow by {@code addedBytes}, to {@code replicaCount} replicas. */
    boolean hasSpace(String node, int replicaCount, long addedBytes) {
        DiskUsage usage = diskUsages.get(node);
        return replicaCount <= maxReplicasPerNode
                && (usage == null
                        || usage.freeBytes() - addedBytes > MERGE_HEADROOM * (usage.replicaBytes() + addedBytes));
    }
}
