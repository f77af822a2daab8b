package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.ReplicaReport;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The latest report of each index node of a region. Confined to the loop. */
final class ReplicaTable {

    /** A replica that lacks a tick which another replica of its shard has held for this long is behind. */
    static final Duration MAX_REPLICA_DELAY = Duration.ofMillis(200);

    /**
     * The same for a replica that is late. Healthy replicas open a tick some milliseconds apart, and passing the last one at every tick
     * would keep searches off it.
     */
    static final Duration LATE_REPLICA_DELAY = Duration.ofMillis(10);

    /** A replica that has been behind must keep up for this long before the point waits for it again. */
    static final Duration REJOIN_DELAY = Duration.ofSeconds(1);

    /** A fresh region waits this long for the first tick of a new index's replica, which leaves time within the 3 s of lag. */
    static final Duration FIRST_TICK_TIMEOUT = Duration.ofMillis(1_500);

    /** The log is kept this long for a node that is not live, whatever the retention limit. */
    private static final Duration REPORT_RETENTION = Duration.ofMinutes(1);

    /** The first and the last report of a replica's failures, of which none was {@link WaitPolicy#RESTART_TIMEOUT} after the previous. */
    private record FailurePeriod(long startNanos, long endNanos) {}

    private record ReceivedReport(long nanoTime, ReplicaReport report) {}

    private record ReplicaId(String node, ShardId shard) {}

    private final EventLoop loop;
    private final long startNanoTime;
    private final PointDistance distance = new PointDistance();
    private final Map<String, ReceivedReport> reports = new TreeMap<>();

    /** For each shard, the newest tick that any replica held, by the time at which it was first reported. */
    private final Map<ShardId, NavigableMap<Long, Long>> leadingSeqNos = new HashMap<>();

    /** When each replica was last found behind. */
    private final Map<ReplicaId, Long> behindNanoTimes = new HashMap<>();

    private final Map<ReplicaId, FailurePeriod> failurePeriods = new HashMap<>();

    /** Since when each replica has been replaying far behind the point. */
    private final Map<ReplicaId, Long> replayStartNanoTimes = new HashMap<>();

    /** Since when each replica has been reported without a tick. */
    private final Map<ReplicaId, Long> ticklessNanoTimes = new HashMap<>();

    /** The newest tick that any replica of a shard has held, also before a restart, until the point is far past it. */
    private final Map<ShardId, Long> highestTickNumbers = new HashMap<>();

    /** The register when this relay had recovered. Every shard may have held it. */
    private long firstPointNumber = Long.MAX_VALUE;

    /** When each node last reported that it is connected. */
    private final Map<String, Long> liveNanoTimes = new HashMap<>();

    /** When the last report of a connected node arrived, and the first one after a liveness timeout without any. */
    private long lastReportNanos;

    private long firstReportNanos;

    ReplicaTable(EventLoop loop) {
        this.loop = loop;
        this.startNanoTime = loop.getNanoTime();
        lastReportNanos = startNanoTime - getLivenessTimeoutNanos();
        firstReportNanos = lastReportNanos;
    }

    void addReport(String node, ReplicaReport report) {
        ReceivedReport previous = reports.get(node);
        if (previous != null
                && previous.report().processId() == report.processId()
                && previous.report().sequence() > report.sequence()) {
            return;
        }
        long now = loop.getNanoTime();
        reports.put(node, new ReceivedReport(now, report));
        if (report.connected()) {
            firstReportNanos = now - lastReportNanos < getLivenessTimeoutNanos() ? firstReportNanos : now;
            lastReportNanos = now;
            liveNanoTimes.put(node, now);
        }
        // The previous report was the replica's state until now.
        for (ReplicaStatus replica : (previous == null ? report : previous.report()).replicas()) {
            if (isBehind(replica)) {
                behindNanoTimes.put(new ReplicaId(node, replica.shard()), now);
            }
        }
        for (ReplicaStatus replica : report.replicas()) {
            if (replica.getState() == ReplicaStatus.State.FAILED) {
                failurePeriods.merge(
                        new ReplicaId(node, replica.shard()),
                        new FailurePeriod(now, now),
                        (period, _) -> new FailurePeriod(period.startNanos(), now));
            }
            if (replica.heldTicks().isEmpty()) {
                ticklessNanoTimes.putIfAbsent(new ReplicaId(node, replica.shard()), now);
            } else {
                ticklessNanoTimes.remove(new ReplicaId(node, replica.shard()));
                highestTickNumbers.merge(
                        replica.shard(), replica.heldTicks().getLast().number(), Math::max);
            }
            NavigableMap<Long, Long> history = leadingSeqNos.computeIfAbsent(replica.shard(), _ -> new TreeMap<>());
            if (history.isEmpty()
                    || replica.getNewestHeldSeqNo() > history.lastEntry().getValue()) {
                history.put(now, replica.getNewestHeldSeqNo());
            }
        }
    }

    /** Takes the register of a relay that has reached its minimum read position. */
    void observePoint(Tick point) {
        distance.observePoint(point, loop.getNanoTime());
        firstPointNumber = Math.min(firstPointNumber, point.number());
        highestTickNumbers.values().removeIf(number -> distance.isFarBehind(number, point));
        Map<ReplicaId, Long> previousNanoTimes = Map.copyOf(replayStartNanoTimes);
        replayStartNanoTimes.clear();
        reports.forEach((node, received) -> received.report().replicas().stream()
                .filter(replica -> isReplayingFarBehind(replica, point))
                .map(replica -> new ReplicaId(node, replica.shard()))
                .forEach(id -> replayStartNanoTimes.put(id, previousNanoTimes.getOrDefault(id, loop.getNanoTime()))));
    }

    private boolean isReplayingFarBehind(ReplicaStatus replica, Tick point) {
        return replica.phase() == ReplicaStatus.Phase.STREAMING && !isNearPoint(replica, point);
    }

    boolean isNearPoint(ReplicaStatus replica, Tick point) {
        return !replica.heldTicks().isEmpty()
                && !distance.isFarBehind(replica.heldTicks().getLast().number(), point);
    }

    /** Returns how long the replica has been replaying far behind the point, divided by the loop's timeout scale. */
    Duration getReplayAge(String node, ShardId shard) {
        Duration age = getAge(replayStartNanoTimes.getOrDefault(new ReplicaId(node, shard), loop.getNanoTime()));
        long unitNanos = Duration.ofSeconds(1).toNanos();
        return age.multipliedBy(unitNanos).dividedBy(loop.scaleTimeout(unitNanos));
    }

    /** Returns whether the replica has been reported without a tick for {@link #FIRST_TICK_TIMEOUT}. */
    boolean isFirstTickOverdue(String node, ShardId shard) {
        Long startNanos = ticklessNanoTimes.get(new ReplicaId(node, shard));
        return startNanos != null && loop.getNanoTime() - startNanos >= loop.scaleTimeout(FIRST_TICK_TIMEOUT.toNanos());
    }

    /** Returns whether this relay has seen the point move far past every replica of {@code shard}. */
    boolean isShardBehindReadPoint(Tick point, ShardId shard) {
        return distance.isFarBehind(Math.max(firstPointNumber, highestTickNumbers.getOrDefault(shard, 0L)), point);
    }

    void discardExpiredEntries() {
        reports.values().removeIf(received -> !isWithinMaxAge(received.nanoTime(), REPORT_RETENTION));
        behindNanoTimes.values().removeIf(nanoTime -> !isWithinMaxAge(nanoTime, REJOIN_DELAY));
        liveNanoTimes.keySet().retainAll(reports.keySet());
        failurePeriods.values().removeIf(period -> !isWithinMaxAge(period.endNanos(), WaitPolicy.RESTART_TIMEOUT));
        leadingSeqNos
                .keySet()
                .retainAll(streamReportedReplicas().map(ReplicaStatus::shard).collect(Collectors.toSet()));
        ticklessNanoTimes.keySet().removeIf(id -> !leadingSeqNos.containsKey(id.shard()));
        for (NavigableMap<Long, Long> history : leadingSeqNos.values()) {
            Long oldestNeeded = history.floorKey(loop.getNanoTime() - MAX_REPLICA_DELAY.toNanos());
            if (oldestNeeded != null) {
                history.headMap(oldestNeeded).clear();
            }
        }
    }

    Map<String, DiskUsage> collectDiskUsages() {
        Map<String, DiskUsage> usages = new TreeMap<>();
        reports.forEach((node, received) -> {
            if (received.report().diskUsage() != null) {
                usages.put(node, received.report().diskUsage());
            }
        });
        return usages;
    }

    long getMeanSearchDelayMicros() {
        return Math.round(reports.entrySet().stream()
                .filter(entry -> isLive(entry.getKey()))
                .mapToLong(entry -> entry.getValue().report().searchDelayMicros())
                .average()
                .orElse(0));
    }

    /** A node that sends but does not receive is not live: it would never do the work that the others leave to it. */
    boolean isLive(String node) {
        ReceivedReport received = reports.get(node);
        return received != null
                && received.report().connected()
                && loop.getNanoTime() - received.nanoTime() < getLivenessTimeoutNanos();
    }

    boolean isLiveWithWorkingDisk(String node) {
        ReceivedReport received = reports.get(node);
        DiskUsage usage = received == null ? null : received.report().diskUsage();
        return isLive(node) && (usage == null || !usage.failed());
    }

    /** Returns the time since {@code node} was live, at most that for which this relay has had reports. */
    Duration getDowntime(String node) {
        Duration observedTime = getAge(firstReportNanos);
        Duration downtime = getAge(liveNanoTimes.getOrDefault(node, firstReportNanos));
        return downtime.compareTo(observedTime) < 0 ? downtime : observedTime;
    }

    /** Returns how long the replica has kept failing. */
    Duration getFailureAge(String node, ShardId shard) {
        FailurePeriod period = failurePeriods.get(new ReplicaId(node, shard));
        return period == null ? Duration.ZERO : getAge(period.startNanos());
    }

    private Duration getAge(long nanoTime) {
        return Duration.ofNanos(loop.getNanoTime() - nanoTime);
    }

    /** Returns whether this relay has only just started, resumed or been reconnected, so that a live node may seem dead. */
    boolean isCollectingFirstReports() {
        return loop.getNanoTime() - firstReportNanos < getLivenessTimeoutNanos();
    }

    private long getLivenessTimeoutNanos() {
        return loop.scaleTimeout(LivenessTimeouts.INDEX_NODE_TIMEOUT.toNanos());
    }

    int getNodeCount() {
        return reports.size();
    }

    /** Returns a new, mutable map. */
    Map<String, List<ReplicaStatus>> getLiveReplicasByNode() {
        Map<String, List<ReplicaStatus>> replicas = new TreeMap<>();
        reports.forEach((node, received) -> {
            if (isLive(node)) {
                replicas.put(node, received.report().replicas());
            }
        });
        return replicas;
    }

    /** Returns whether the point waits for {@code replica}. One that replays, or keeps falling behind, is not awaited. */
    boolean isKeepingUp(String node, ReplicaStatus replica) {
        Long behindNanoTime = behindNanoTimes.get(new ReplicaId(node, replica.shard()));
        return !isBehind(replica) && (behindNanoTime == null || !isWithinMaxAge(behindNanoTime, REJOIN_DELAY));
    }

    private boolean isBehind(ReplicaStatus replica) {
        return replica.getNewestHeldSeqNo() < findLeadingSeqNo(replica.shard(), MAX_REPLICA_DELAY);
    }

    /** Returns whether {@code replica} lacks a tick that another replica of its shard has held for {@link #LATE_REPLICA_DELAY}. */
    boolean isLate(ReplicaStatus replica) {
        return replica.getNewestHeldSeqNo() < findLeadingSeqNo(replica.shard(), LATE_REPLICA_DELAY);
    }

    /** Returns the replicas that keep up, and that {@code point} has passed for the other replicas of their shards. */
    List<LaggingReplica> listPassedReplicas(Tick point) {
        List<LaggingReplica> passedReplicas = new ArrayList<>();
        getLiveReplicasByNode()
                .forEach((node, replicas) -> replicas.stream()
                        .filter(replica -> replica.getNewestHeldSeqNo() < point.seqNo()
                                && findLeadingSeqNo(replica.shard(), Duration.ZERO) >= point.seqNo()
                                && findLeadingSeqNo(replica.shard(), MAX_REPLICA_DELAY) > 0
                                && isKeepingUp(node, replica))
                        .forEach(replica -> passedReplicas.add(new LaggingReplica(node, replica.shard()))));
        return passedReplicas;
    }

    /** Returns the newest tick that any replica of {@code shard} had reported {@code age} ago, or 0. */
    private long findLeadingSeqNo(ShardId shard, Duration age) {
        NavigableMap<Long, Long> history = leadingSeqNos.get(shard);
        Map.Entry<Long, Long> entry = history == null ? null : history.floorEntry(loop.getNanoTime() - age.toNanos());
        return entry == null ? 0 : entry.getValue();
    }

    /** Returns the oldest position that a replica may replay from; 0 until every node has had time to report. */
    long getMinRetainedSeqNo(List<String> indexNodes) {
        if (!reports.keySet().containsAll(indexNodes) && isWithinMaxAge(startNanoTime, REPORT_RETENTION)) {
            return 0;
        }
        return reports.entrySet().stream()
                .filter(entry ->
                        isWithinMaxAge(liveNanoTimes.getOrDefault(entry.getKey(), startNanoTime), REPORT_RETENTION))
                .flatMap(entry -> entry.getValue().report().replicas().stream())
                .filter(replica -> replica.getState() != ReplicaStatus.State.FAILED)
                .mapToLong(ReplicaStatus::minRetainedSeqNo)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<ReplicaStatus> streamReportedReplicas() {
        return reports.values().stream().flatMap(received -> received.report().replicas().stream());
    }

    private boolean isWithinMaxAge(long nanoTime, Duration age) {
        return loop.getNanoTime() - nanoTime < age.toNanos();
    }
}
