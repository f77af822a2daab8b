package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Estimates the disk space of a new generation from the size of the one that each region serves. Confined to the loop. */
final class RebuildEstimator {
    private static final int MAX_NAMED_NODE_COUNT = 16;

    private final Predicate<String> regionReachable;
    private final Map<String, Map<String, DiskUsage>> usagesByRegion = new HashMap<>();

    RebuildEstimator(Predicate<String> regionReachable) {
        this.regionReachable = regionReachable;
    }

    void addReport(RegionReport report) {
        usagesByRegion.put(report.status().region(), report.diskUsages());
    }

    /** Throws status 409 if the target generation of {@code index} does not fit on a node. A paused or unreachable region is not checked. */
    void checkDiskSpace(IndexMetadata index) {
        List<String> shortages = new ArrayList<>();
        for (String region : index.listBuildingRegions()) {
            if (regionReachable.test(region) && !index.isRebuildPaused(region)) {
                estimateNodeBytes(index, region).forEach((node, requiredBytes) -> {
                    DiskUsage usage = getUsages(region).get(node);
                    if (usage != null && usage.isMeasured() && requiredBytes > Math.max(0, usage.freeBytes())) {
                        shortages.add("node [" + node + "] lacks " + (requiredBytes - usage.freeBytes()) + " bytes");
                    }
                });
            }
        }
        if (!shortages.isEmpty()) {
            throw new ApiException(
                    409,
                    "insufficient_disk_space_exception",
                    "a rebuild of index [" + index.name() + "] does not fit on " + shortages.size() + " index nodes: "
                            + String.join(", ", shortages.subList(0, Math.min(shortages.size(), MAX_NAMED_NODE_COUNT)))
                            + "; free that space, or send \"" + RebuildOptions.IGNORE_DISK_SPACE_KEY
                            + "\": true (--ignore-disk-space of tidemark rebuild) if the new layout is smaller");
        }
    }

    private Map<String, Long> estimateNodeBytes(IndexMetadata index, String region) {
        Generation target = index.getTargetGeneration();
        long shardBytes = estimateCopyBytes(index, region) / target.layout().shardCount();
        Map<String, Long> bytesByNode = new TreeMap<>();
        target.placement()
                .getOrDefault(region, List.of())
                .forEach(nodes -> nodes.forEach(node -> bytesByNode.merge(node, shardBytes, Long::sum)));
        return bytesByNode;
    }

    /** Returns the size of one copy of all shards. The lower median omits the replicas that have yet to merge their deleted documents away. */
    long estimateCopyBytes(IndexMetadata index, String region) {
        Generation active = index.getActiveGeneration(region);
        long[] shardSizes = getUsages(region).values().stream()
                .flatMap(usage -> usage.shardSizes().stream())
                .filter(size -> size.indexId() == index.id() && size.generation() == active.number())
                .mapToLong(DiskUsage.ShardSize::byteCount)
                .sorted()
                .toArray();
        return shardSizes.length == 0
                ? 0
                : shardSizes[(shardSizes.length - 1) / 2] * active.layout().shardCount();
    }

    private Map<String, DiskUsage> getUsages(String region) {
        return usagesByRegion.getOrDefault(region, Map.of());
    }
}
