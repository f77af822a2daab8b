package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.protocol.home.ReplicationStatus.RegionReplication;
import dev.tidemark.protocol.home.ReplicationStatus.State;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest report of every relay in this term, combined by region. Confined to the term's event loop. */
final class RegionMonitor {

    private static final long MAX_LIVE_LAG_MS = 3_000;

    private record Report(RegionStatus status, long nanoTime) {}

    private record ShardPosition(long seqNo, long nanoTime) {}

    private final EventLoop loop;
    private final long startNanos;
    private final Duration recentReportAge;
    private final Duration unreachableTimeout;
    private final Map<String, Map<String, Report>> reportsByRegion = new HashMap<>();
    private final Map<String, Map<ShardId, ShardPosition>> shardPositionsByRegion = new HashMap<>();
    private final Map<String, WanByteCounter> wanBytesByRegion = new HashMap<>();
    private final Map<String, Long> pointSeqNosByRegion = new TreeMap<>();

    RegionMonitor(EventLoop loop) {
        this.loop = loop;
        startNanos = loop.getNanoTime();
        recentReportAge = LivenessTimeouts.MAX_REGION_REPORT_GAP.plusNanos(
                loop.scaleTimeout(LivenessTimeouts.MAX_REGION_REPORT_GAP.toNanos()));
        unreachableTimeout = recentReportAge.plusSeconds(2);
    }

    /** Returns how long a region may send no report before flow control disregards it. */
    Duration getReportTimeout() {
        return recentReportAge.plus(LivenessTimeouts.MAX_REGION_REPORT_GAP);
    }

    void addReport(RegionStatus status) {
        Report previous = reportsByRegion
                .computeIfAbsent(status.region(), _ -> new LinkedHashMap<>())
                .put(status.relayNode(), new Report(status, loop.getNanoTime()));
        if (previous != null) {
            wanBytesByRegion.put(
                    status.region(),
                    getWanBytes(status.region()).addIncrease(previous.status().link(), status.link()));
        }
    }

    void recordPoint(RegionStatus status) {
        pointSeqNosByRegion.put(status.region(), status.point().seqNo());
    }

    /** Returns each region's last recorded point, by which its relays can recognize old disks after a restart. */
    Map<String, Long> getReportedPointSeqNos() {
        return new TreeMap<>(pointSeqNosByRegion);
    }

    private WanByteCounter getWanBytes(String region) {
        return wanBytesByRegion.getOrDefault(region, WanByteCounter.ZERO);
    }

    /** At the start of a term every region counts as reachable, because its reports may be on their way. */
    boolean isReachable(String region) {
        return loop.getNanoTime() - startNanos < unreachableTimeout.toNanos()
                || !listUsableReports(region, unreachableTimeout).isEmpty();
    }

    /** Returns the report with the newest read point, however old it is. */
    Optional<RegionStatus> findNewestStatus(String region) {
        return selectNewestStatus(listReports(region));
    }

    /** As {@link #findNewestStatus}, among the relays that still report. A dead one may have had the newest read point. */
    Optional<RegionStatus> findRecentStatus(String region) {
        return selectNewestStatus(listUsableReports(region, unreachableTimeout));
    }

    private Optional<RegionStatus> selectNewestStatus(Collection<Report> reports) {
        return reports.stream()
                .max(Comparator.<Report>comparingLong(
                                report -> report.status().point().seqNo())
                        .thenComparingLong(report -> report.nanoTime() - startNanos))
                .map(Report::status);
    }

    /** Returns the recent report of each relay of every region, whatever its history. */
    List<RegionStatus> listRecentStatuses() {
        return reportsByRegion.keySet().stream()
                .sorted()
                .flatMap(region -> listReports(region).stream())
                .filter(report -> getAge(report).compareTo(unreachableTimeout) <= 0)
                .map(Report::status)
                .toList();
    }

    /** Returns the highest recently reported position of another history that no re-seed replaces, or -1. */
    long findLostSeqNo() {
        return listRecentStatuses().stream()
                .filter(status -> status.link().needsReseed())
                .mapToLong(
                        status -> Math.max(status.point().seqNo(), status.link().receivedSeqNo()))
                .reduce(-1, Math::max);
    }

    /** Returns the position that the region's most advanced relay has received and synced. */
    long getSyncedSeqNo(String region) {
        return listUsableReports(region, recentReportAge).stream()
                .mapToLong(report -> report.status().link().syncedSeqNo())
                .reduce(0, Math::max);
    }

    /**
     * Returns the position that every serving shard has applied on its most advanced replica, so that one slow or
     * paused replica does not count. Neither does a shard that is being backfilled, is opening, or has had no live
     * replica for as long as makes a region unreachable, nor one before {@code minSeqNo}.
     */
    long getAppliedSeqNo(String region, Catalog catalog, long minSeqNo) {
        long nowNanos = loop.getNanoTime();
        Map<ShardId, ShardPosition> positions = shardPositionsByRegion.computeIfAbsent(region, _ -> new HashMap<>());
        collectShardPositions(region, catalog)
                .forEach((shard, seqNo) -> positions.put(shard, new ShardPosition(seqNo, nowNanos)));
        Predicate<ShardId> serving = createServingFilter(region, catalog);
        positions
                .entrySet()
                .removeIf(entry -> !serving.test(entry.getKey())
                        || nowNanos - entry.getValue().nanoTime() > unreachableTimeout.toNanos());
        return positions.values().stream()
                .map(ShardPosition::seqNo)
                .filter(seqNo -> seqNo > 0 && seqNo >= minSeqNo)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /**
     * Returns, by node, the lowest position among its replicas of the shards that have several. A replica behind its
     * shard's second most advanced one counts with that one's position. An opening or backfilling one does not count.
     */
    Map<String, Long> collectSecondCopySeqNos(String region, Catalog catalog) {
        Map<String, Long> seqNosByNode = new HashMap<>();
        for (Map<String, Long> positions :
                collectReplicaPositions(region, catalog).values()) {
            positions.values().removeIf(seqNo -> seqNo <= 0);
            positions.values().stream()
                    .sorted(Comparator.reverseOrder())
                    .skip(1)
                    .findFirst()
                    .ifPresent(secondSeqNo -> positions.forEach(
                            (node, seqNo) -> seqNosByNode.merge(node, Math.max(seqNo, secondSeqNo), Math::min)));
        }
        return seqNosByNode;
    }

    RegionReplication describeRegion(String region, Catalog catalog) {
        RegionStatus newest = findNewestStatus(region).orElse(null);
        if (newest == null) {
            return new RegionReplication(State.UNREACHABLE, null, 0, null, Map.of(), 0, 0, 0, false);
        }
        Collection<Report> reports = listReports(region);
        Long lagMs = computeLagMs(reports);
        State state;
        if (listUsableReports(region, unreachableTimeout).isEmpty()) {
            boolean reseeding = listRecentStatuses().stream()
                    .anyMatch(status ->
                            status.region().equals(region) && !status.link().needsReseed());
            state = reseeding ? State.BACKFILLING : State.UNREACHABLE;
        } else if (collectShardPositions(region, catalog).containsValue(-1L)) {
            state = State.BACKFILLING;
        } else {
            state = lagMs != null && lagMs <= MAX_LIVE_LAG_MS ? State.LIVE : State.REPLAYING;
        }
        // One relay alone also passes a gap when it is replaced, so the count is the one that a majority has reached.
        List<Long> gapCounts = reports.stream()
                .map(report -> report.status().link().gapCount())
                .sorted(Collections.reverseOrder())
                .toList();
        return new RegionReplication(
                state,
                state == State.UNREACHABLE ? null : newest.link().parentRegion(),
                newest.point().seqNo(),
                lagMs,
                newest.generations(),
                gapCounts.get(gapCounts.size() / 2),
                getWanBytes(region).liveBytes(),
                getWanBytes(region).bulkBytes(),
                newest.link().historyMismatch()
                        || listRecentStatuses().stream()
                                .anyMatch(status -> status.region().equals(region)
                                        && status.link().needsReseed()));
    }

    /** Returns each serving shard's highest applied position, or -1 if its reported replicas are all backfilling. */
    private Map<ShardId, Long> collectShardPositions(String region, Catalog catalog) {
        Map<ShardId, Long> positions = new HashMap<>();
        collectReplicaPositions(region, catalog)
                .forEach((shard, positionsByNode) -> positions.put(shard, Collections.max(positionsByNode.values())));
        return positions;
    }

    /** Returns the applied position of each serving replica, by shard and node, or -1 for one that is backfilling. */
    private Map<ShardId, Map<String, Long>> collectReplicaPositions(String region, Catalog catalog) {
        Predicate<ShardId> serving = createServingFilter(region, catalog);
        Map<ShardId, Map<String, Long>> positions = new HashMap<>();
        for (Report report : listUsableReports(region, recentReportAge)) {
            report.status()
                    .replicas()
                    .forEach((node, replicas) -> replicas.stream()
                            .filter(replica ->
                                    replica.getState() != ReplicaStatus.State.FAILED && serving.test(replica.shard()))
                            .forEach(replica -> positions
                                    .computeIfAbsent(replica.shard(), _ -> new HashMap<>())
                                    .merge(
                                            node,
                                            replica.getState() == ReplicaStatus.State.FOLLOWING
                                                    ? replica.appliedSeqNo()
                                                    : -1,
                                            Math::max)));
        }
        return positions;
    }

    private static Predicate<ShardId> createServingFilter(String region, Catalog catalog) {
        Map<Long, Integer> activeGenerations = new HashMap<>();
        catalog.indexes()
                .forEach(index -> activeGenerations.put(
                        index.id(), index.getActiveGeneration(region).number()));
        return shard -> shard.generation() == activeGenerations.getOrDefault(shard.indexId(), 0);
    }

    private @Nullable Long computeLagMs(Collection<Report> reports) {
        Long lagMs = null;
        for (Report report : reports) {
            Long reportedLagMs = report.status().lagMs();
            if (reportedLagMs != null) {
                long boundMs = reportedLagMs + getAge(report).toMillis();
                lagMs = lagMs == null ? boundMs : Math.min(lagMs, boundMs);
            }
        }
        return lagMs;
    }

    private List<Report> listUsableReports(String region, Duration maxAge) {
        return listReports(region).stream()
                .filter(report -> getAge(report).compareTo(maxAge) <= 0
                        && !report.status().link().historyMismatch())
                .toList();
    }

    private Collection<Report> listReports(String region) {
        return reportsByRegion.getOrDefault(region, Map.of()).values();
    }

    private Duration getAge(Report report) {
        return Duration.ofNanos(loop.getNanoTime() - report.nanoTime());
    }
}
