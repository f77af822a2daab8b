package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.home.EstimateRebuildRequest;
import dev.tidemark.protocol.home.EstimateRebuildRequest.Method;
import dev.tidemark.protocol.home.EstimateRebuildRequest.RegionEstimate;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Estimates the disk space and the duration of a new generation from the size of the one that each region serves. Confined to the loop. */
final class RebuildEstimator {
    private static final int MAX_NAMED_NODE_COUNT = 16;

    /** No node reports its idle cores, and a link's capacity is known only while it is used. So these are assumed. */
    private static final double SPARE_CORES_PER_NODE = 2;

    private static final double WAN_BYTES_PER_SECOND = 17.5e6;
    private static final double FETCHED_BYTES_PER_SECOND = 300e6;

    /** The chunks from home have half the size of the index. */
    private static final double WAN_BYTES_PER_INDEX_BYTE = 0.5;

    private static final long CUTOVER_SECONDS = 5;

    /** The replay of the writes during a build takes this share of the build's duration. */
    static final double REPLAY_TIME_RATIO = 1.0 / 3;

    private final Predicate<String> regionReachable;
    private final Map<String, RegionReport> reportsByRegion = new HashMap<>();

    RebuildEstimator(Predicate<String> regionReachable) {
        this.regionReachable = regionReachable;
    }

    void addReport(RegionReport report) {
        reportsByRegion.put(report.status().region(), report);
    }

    /** Throws status 409 if the target generation of {@code index} does not fit on a node. A paused or unreachable region is not checked. */
    void checkDiskSpace(IndexMetadata index) {
        List<String> shortages = new ArrayList<>();
        for (String region : index.listBuildingRegions()) {
            if (regionReachable.test(region) && !index.isRebuildPaused(region)) {
                estimateNodeBytes(index, index.getTargetGeneration(), region).forEach((node, requiredBytes) -> {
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

    /** Estimates the rebuild of {@code index} to {@code target}, with the {@code methods} by the number of each region's active generation. */
    EstimateRebuildRequest.Result estimateRebuild(
            IndexMetadata index, Generation target, Map<Integer, Method> methods) {
        Map<String, RegionEstimate> estimates = new LinkedHashMap<>();
        for (String region : target.placement().keySet()) {
            if (regionReachable.test(region) && reportsByRegion.containsKey(region)) {
                Method method =
                        methods.getOrDefault(index.getActiveGeneration(region).number(), Method.REINDEX_ALL);
                estimates.put(region, estimateRegion(index, target, region, method));
            }
        }
        return new EstimateRebuildRequest.Result(estimates);
    }

    /** Compiles both schemas. */
    static Method selectMethod(Layout previous, Layout next, Generation.Source source) {
        if (source == Generation.Source.HOME) {
            return Method.BACKFILL;
        }
        AffectedFields fields =
                previous.equals(next) ? AffectedFields.ALL : AffectedFields.compareLayouts(previous, next);
        Schema schema = Schema.of(next);
        boolean keepsOrder = Schema.of(previous).getIndexSort().equals(schema.getIndexSort())
                && schema.getSortKeys().stream()
                        .noneMatch(key -> fields.containsField(key.field().getName()));
        if (fields.containsAll() || !keepsOrder) {
            return Method.REINDEX_ALL;
        }
        return fields.requiresParsing() ? Method.REINDEX_FIELDS : Method.COPY;
    }

    private RegionEstimate estimateRegion(IndexMetadata index, Generation target, String region, Method method) {
        long copyBytes = estimateCopyBytes(index, region);
        LongSummaryStatistics nodeBytes = estimateNodeBytes(index, target, region).values().stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
        long sourceNodeCount = index.getActiveGeneration(region).placement().getOrDefault(region, List.of()).stream()
                .flatMap(List::stream)
                .distinct()
                .count();
        double coreCount = SPARE_CORES_PER_NODE * Math.max(1, sourceNodeCount);
        // The CPU times per byte of the index are those of journal/pinned-rebuild.md.
        double secondsPerByte = switch (method) {
            case COPY -> 20e-9 / coreCount;
            case REINDEX_FIELDS -> 28e-9 / coreCount;
            case REINDEX_ALL -> 32e-9 / coreCount;
            case BACKFILL -> WAN_BYTES_PER_INDEX_BYTE / WAN_BYTES_PER_SECOND;
        };
        double seconds = copyBytes * secondsPerByte + Math.max(0, nodeBytes.getMax()) / FETCHED_BYTES_PER_SECOND;
        double replaySeconds = method == Method.BACKFILL ? 0 : seconds * REPLAY_TIME_RATIO;
        return new RegionEstimate(method, nodeBytes.getSum(), Math.round(seconds + replaySeconds) + CUTOVER_SECONDS);
    }

    private Map<String, Long> estimateNodeBytes(IndexMetadata index, Generation target, String region) {
        long shardBytes = estimateCopyBytes(index, region) / target.layout().shardCount();
        Map<String, Long> bytesByNode = new TreeMap<>();
        target.placement()
                .getOrDefault(region, List.of())
                .forEach(nodes -> nodes.forEach(node -> bytesByNode.merge(node, shardBytes, Long::sum)));
        return bytesByNode;
    }

    /** Returns the size of one copy of all shards. The lower median omits the replicas that have yet to merge their deleted documents away. */
    private long estimateCopyBytes(IndexMetadata index, String region) {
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
        RegionReport report = reportsByRegion.get(region);
        return report == null ? Map.of() : report.diskUsages();
    }
}
