package dev.tidemark.home.flow;

import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.protocol.home.WritePriority;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits records at the lowest rate that any reporting region can take, but at least at {@code write.min_rate}. A
 * put costs one write per KiB, weighted by its analysis, and at least one. Low-priority records also have a {@link
 * LowPriorityLimit}. Confined to the sequencer's event loop.
 */
public final class FlowControl {
    /** In writes. It is about the ratio of the two on a shard's apply thread. */
    private static final double ATTRIBUTE_UPDATE_COST = 0.25;

    private static final Logger LOG = LoggerFactory.getLogger(FlowControl.class);
    private static final double NANOS_PER_SECOND = 1e9;
    private static final int BYTES_PER_WRITE = 1024;
    private static final double BURST_SECONDS = 0.1;
    private static final double AVERAGING_SECONDS = 2;
    private static final double LIMIT_GROWTH_RATIO = 1.5;

    /** The write rate before a term is also measured this much earlier, because nothing commits during an election. */
    private static final Duration ELECTION_DURATION = Duration.ofSeconds(3);

    private static final Duration MIN_ADMISSION_DELAY = Duration.ofMillis(1);
    private static final Duration MAX_ADMISSION_DELAY = Duration.ofMillis(20);

    private final EventLoop loop;
    private final CommitTimeline timeline;
    private final double minimumRate;
    private final double tickInterval;
    private final double reportTimeout;
    private final double initialRate;
    private final long startNanos;
    private final Map<String, RegionRateLimit> regionLimits = new LinkedHashMap<>();

    /** By region and node. */
    private final Map<String, Map<String, RegionRateLimit>> secondCopyLimits = new LinkedHashMap<>();

    /** By region: the limit of its link and of the shards that its read point has not passed. */
    private final Map<String, RegionRateLimit> pointLimits = new LinkedHashMap<>();

    private final Set<String> unreportedRegions = new HashSet<>();

    private final Map<String, Long> drainedSeqNosByRegion = new LinkedHashMap<>();
    private final Map<String, RegionQueues> queuesByRegion = new LinkedHashMap<>();
    private final LowPriorityLimit lowPriorityLimit;
    private final AnalysisWindow analysisWindow = new AnalysisWindow();

    private double availableCost;
    private double refillTime;

    /** Omits a new leader's limit for the regions that have not reported, which ends before a waiting request's timeout. */
    private double reportedRateLimit = Double.POSITIVE_INFINITY;

    private double averageRateLimit = Double.POSITIVE_INFINITY;
    private volatile double rateLimit = Double.POSITIVE_INFINITY;

    public FlowControl(EventLoop loop, CommitTimeline timeline, Settings settings, Duration reportTimeout) {
        this.reportTimeout = reportTimeout.toNanos() / NANOS_PER_SECOND;
        this.loop = loop;
        this.timeline = timeline;
        minimumRate = settings.get(HomeSettings.MIN_WRITE_RATE);
        lowPriorityLimit = new LowPriorityLimit(minimumRate);
        tickInterval = settings.get(CoreSettings.TICK_INTERVAL).toNanos() / NANOS_PER_SECOND;
        startNanos = loop.getNanoTime();
        initialRate =
                Math.max(measureWriteRate(startNanos), measureWriteRate(startNanos - ELECTION_DURATION.toNanos()));
    }

    /** Returns the cost, in writes, of a record that is as much work to index as {@code weightedBytes} of plain text. */
    public static double computeCost(int weightedBytes) {
        return Math.max(1, (double) weightedBytes / BYTES_PER_WRITE);
    }

    /** Returns the cost, in writes, of an attribute update. Its record repeats every field that has changed since the document's last put. */
    public static double computeAttributeUpdateCost(int recordBytes) {
        return Math.max(ATTRIBUTE_UPDATE_COST, (double) recordBytes / BYTES_PER_WRITE);
    }

    /** Keeps the previous term's write rate until all {@code regions} have reported, or for two report timeouts. */
    public void expectReports(Collection<String> regions) {
        unreportedRegions.addAll(regions);
    }

    /**
     * Takes a region's report.
     *
     * @param syncedSeqNo the position that its link has delivered and a relay has synced
     * @param appliedSeqNo the position that every one of its live shards has applied
     * @param secondCopySeqNos by node, the position that it has applied of the shards that depend on it for a second copy
     */
    public void updateRegion(String region, long syncedSeqNo, long appliedSeqNo, Map<String, Long> secondCopySeqNos) {
        unreportedRegions.remove(region);
        double writeRate = measureWriteRate(loop.getNanoTime());
        RegionRateLimit limit = regionLimits.computeIfAbsent(region, _ -> createLimit(writeRate));
        RegionRateLimit.State previous = limit.getState(getTime());
        long drainedSeqNo = Math.min(syncedSeqNo, appliedSeqNo);
        drainedSeqNosByRegion.put(region, drainedSeqNo);
        limit.updateProgress(measureProgress(drainedSeqNo), writeRate);
        RegionRateLimit.State state = limit.getState(getTime());
        if (state != previous
                && (state == RegionRateLimit.State.IMPAIRED || previous == RegionRateLimit.State.IMPAIRED)) {
            LOG.info("flow control: region {} changed from {} to {}", region, previous, state);
        }
        Map<String, RegionRateLimit> limitsByNode =
                secondCopyLimits.computeIfAbsent(region, _ -> new LinkedHashMap<>());
        limitsByNode.keySet().retainAll(secondCopySeqNos.keySet());
        secondCopySeqNos.forEach((node, seqNo) -> limitsByNode
                .computeIfAbsent(node, _ -> createLimit(writeRate))
                .updateProgress(measureProgress(seqNo), writeRate));
        updateRecordDelay(
                region,
                syncedSeqNo,
                Stream.concat(Stream.of(pointLimits.getOrDefault(region, limit)), limitsByNode.values().stream()));
        refillBudget();
    }

    /** The backlog of an outage does not count, because slower writes would not end it. */
    private void updateRecordDelay(String region, long syncedSeqNo, Stream<RegionRateLimit> limits) {
        double time = getTime();
        long nanoTime = loop.getNanoTime();
        getQueues(region)
                .updateRecordDelay(
                        time,
                        (nanoTime - timeline.getAppliedByNanos(syncedSeqNo, nanoTime)) / NANOS_PER_SECOND,
                        limits.filter(limit -> limit.getState(time).isBacklogBounded())
                                .max(Comparator.comparingDouble(RegionRateLimit::getBacklogAgeSeconds))
                                .orElse(null));
    }

    /** Takes the mean time for which searches queue on the index nodes of {@code region}. */
    public void updateSearchDelay(String region, long delayMicros) {
        getQueues(region).updateSearchDelay(getTime(), delayMicros / 1e6);
    }

    private RegionQueues getQueues(String region) {
        return queuesByRegion.computeIfAbsent(region, _ -> new RegionQueues());
    }

    public LowPriorityLimit getLowPriorityLimit() {
        return lowPriorityLimit;
    }

    /** Returns whether low-priority writes have budget. With {@code precedesNormalWrites}, only their guaranteed rate counts. */
    public boolean admitsLowPriority(boolean precedesNormalWrites) {
        if (getTime() - refillTime >= MIN_ADMISSION_DELAY.toNanos() / NANOS_PER_SECOND) {
            refillBudget();
        }
        return lowPriorityLimit.hasBudget(precedesNormalWrites);
    }

    /**
     * Takes the position that a region's link has delivered, and that every shard at or past its read point has applied. Their indexes must
     * stay current while a shard that the point has passed makes the region count as recovering or impaired.
     */
    public void updateShardsAtPoint(String region, long drainedSeqNo) {
        double writeRate = measureWriteRate(loop.getNanoTime());
        pointLimits
                .computeIfAbsent(region, _ -> createLimit(writeRate))
                .updateProgress(measureProgress(drainedSeqNo), writeRate);
    }

    private RegionRateLimit createLimit(double writeRate) {
        boolean includesElection = getTime() < RegionRateLimit.TREND_WINDOW_SECONDS;
        return new RegionRateLimit(
                tickInterval, reportTimeout, minimumRate, includesElection ? initialRate : writeRate);
    }

    /** Returns the current limit in writes per second, or infinity. Thread-safe. */
    public double getRateLimit() {
        return rateLimit;
    }

    /** Returns the rate at which a queue can be expected to drain. One report can lower the limit far below that. */
    public double getExpectedRate() {
        return Math.max(reportedRateLimit, averageRateLimit);
    }

    /** As {@link #getExpectedRate}, over the next seconds. While no region has a queue, the limit rises with the write rate. */
    public double getAttainableRate() {
        double time = getTime();
        return getExpectedRate()
                * (regionLimits.values().stream().allMatch(limit -> limit.hasSpareCapacity(time))
                        ? LIMIT_GROWTH_RATIO
                        : 1);
    }

    /** Returns zero if a record may be admitted now, and otherwise the delay after which to ask again. */
    public Duration getAdmissionDelay() {
        if (availableCost <= 0) {
            refillBudget();
        }
        if (availableCost > 0) {
            return Duration.ZERO;
        }
        long delayNanos = (long) (-availableCost / rateLimit * NANOS_PER_SECOND);
        return Duration.ofNanos(Math.clamp(delayNanos, MIN_ADMISSION_DELAY.toNanos(), MAX_ADMISSION_DELAY.toNanos()));
    }

    /** Charges an admitted record. The budget may become negative, so that a record of any size is admitted. */
    public void chargeCost(double cost, WritePriority priority) {
        availableCost -= cost;
        switch (priority) {
            case NORMAL -> lowPriorityLimit.recordNormalCost(cost);
            case LOW -> lowPriorityLimit.recordLowCost(cost);
        }
    }

    /** Charges the admitted record at {@code seqNo} for the steps of analysis that its cost does not cover. */
    public void chargeExcessSteps(long seqNo, long stepCount) {
        if (stepCount > 0) {
            analysisWindow.addRecord(seqNo, stepCount, getTime());
        }
    }

    /** Returns whether a record with such steps may be admitted now. A region in or after an outage is not awaited. */
    public boolean admitsExcessSteps() {
        double time = getTime();
        long appliedSeqNo = regionLimits.entrySet().stream()
                .filter(entry -> !entry.getValue().hasOutage(time))
                .mapToLong(entry -> drainedSeqNosByRegion.getOrDefault(entry.getKey(), 0L))
                .reduce(Long.MAX_VALUE, Math::min);
        analysisWindow.releaseRecords(appliedSeqNo, time);
        return !analysisWindow.isFull();
    }

    private RegionRateLimit.Progress measureProgress(long drainedSeqNo) {
        long nanoTime = loop.getNanoTime();
        long ageNanos = timeline.getBacklogAgeNanos(drainedSeqNo, nanoTime);
        double drainedCost = timeline.getTotalCost(drainedSeqNo);
        return new RegionRateLimit.Progress(
                getTime(),
                drainedCost,
                timeline.getTotalCost(Long.MAX_VALUE) - drainedCost,
                ageNanos / NANOS_PER_SECOND,
                measureWriteRate(nanoTime - ageNanos));
    }

    /** Returns the cost per second that was committed in the trend window before {@code endNanos}. */
    private double measureWriteRate(long endNanos) {
        long windowNanos = (long) (RegionRateLimit.TREND_WINDOW_SECONDS * NANOS_PER_SECOND);
        return (timeline.getCostSince(endNanos - windowNanos) - timeline.getCostSince(endNanos))
                / RegionRateLimit.TREND_WINDOW_SECONDS;
    }

    private void refillBudget() {
        double time = getTime();
        double limit = Double.POSITIVE_INFINITY;
        for (Map.Entry<String, RegionRateLimit> entry : regionLimits.entrySet()) {
            limit = Math.min(limit, entry.getValue().getLimit(time));
            RegionRateLimit pointLimit = pointLimits.get(entry.getKey());
            if (pointLimit != null
                    && pointLimit.getState(time).isBacklogBounded()
                    && !entry.getValue().getState(time).isBacklogBounded()) {
                limit = Math.min(limit, pointLimit.getLimit(time));
            }
        }
        // The read point cannot move back to a second copy. But one with a fault delays no read, so it limits nothing.
        for (Map<String, RegionRateLimit> limitsByNode : secondCopyLimits.values()) {
            for (RegionRateLimit copyLimit : limitsByNode.values()) {
                if (copyLimit.getState(time).isBacklogBounded()) {
                    limit = Math.min(limit, copyLimit.getLimit(time));
                }
            }
        }

        reportedRateLimit = Math.max(limit, minimumRate);
        double rate = unreportedRegions.isEmpty()
                ? reportedRateLimit
                : Math.clamp(
                        RegionRateLimit.computeSilenceLimit(time, reportTimeout, initialRate),
                        minimumRate,
                        reportedRateLimit);
        availableCost = Double.isInfinite(rate)
                ? minimumRate * BURST_SECONDS
                : Math.min(rate * BURST_SECONDS, availableCost + rate * (time - refillTime));
        averageRateLimit = Double.isInfinite(reportedRateLimit) || Double.isInfinite(averageRateLimit)
                ? reportedRateLimit
                : averageRateLimit
                        + (reportedRateLimit - averageRateLimit) * Math.min(1, (time - refillTime) / AVERAGING_SECONDS);
        refillTime = time;
        rateLimit = rate;
        lowPriorityLimit.updateRate(
                time,
                rate,
                queuesByRegion.values().stream()
                        .map(queues -> queues.getRecordQueue(time))
                        .max(Comparator.comparingDouble(RegionQueues.RecordQueue::excessSeconds))
                        .orElse(RegionQueues.RecordQueue.NONE),
                queuesByRegion.values().stream().anyMatch(queues -> queues.areSearchesDelayed(time)));
    }

    private double getTime() {
        return (loop.getNanoTime() - startNanos) / NANOS_PER_SECOND;
    }
}
