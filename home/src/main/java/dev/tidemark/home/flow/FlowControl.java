package dev.tidemark.home.flow;

import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.HomeSettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Admits records at the lowest rate that any reporting region can take, but at least at {@code write.min_rate}. A
 * record costs one write per KiB, and at least one. Confined to the sequencer's event loop.
 */
public final class FlowControl {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final int BYTES_PER_WRITE = 1024;
    private static final double BURST_SECONDS = 0.1;
    private static final double AVERAGING_SECONDS = 2;

    private static final Duration INITIAL_RATE_WINDOW = Duration.ofSeconds(5);
    private static final Duration MIN_ADMISSION_DELAY = Duration.ofMillis(1);
    private static final Duration MAX_ADMISSION_DELAY = Duration.ofMillis(20);

    private final EventLoop loop;
    private final CommitTimeline timeline;
    private final double minimumRate;
    private final double tickInterval;
    private final double silenceTimeout;
    private final double initialRate;
    private final long startNanos;
    private final Map<String, RegionRateLimit> regionLimits = new LinkedHashMap<>();

    private double availableCost;
    private double refillTime;
    private double averageRateLimit = Double.POSITIVE_INFINITY;
    private volatile double rateLimit = Double.POSITIVE_INFINITY;

    public FlowControl(EventLoop loop, CommitTimeline timeline, Settings settings, Duration silenceTimeout) {
        this.silenceTimeout = silenceTimeout.toNanos() / NANOS_PER_SECOND;
        this.loop = loop;
        this.timeline = timeline;
        minimumRate = settings.get(HomeSettings.MIN_WRITE_RATE);
        tickInterval = settings.get(CoreSettings.TICK_INTERVAL).toNanos() / NANOS_PER_SECOND;
        startNanos = loop.getNanoTime();
        initialRate = (double) timeline.getCostSince(startNanos - INITIAL_RATE_WINDOW.toNanos())
                / INITIAL_RATE_WINDOW.toSeconds();
    }

    /** Returns the cost, in writes, of a record with {@code recordBytes} bytes. */
    public static double computeCost(int recordBytes) {
        return Math.max(1, (double) recordBytes / BYTES_PER_WRITE);
    }

    /**
     * Takes a region's report.
     *
     * @param receivedSeqNo the position that its link has delivered
     * @param appliedSeqNo the position that every one of its live shards has applied
     * @param secondCopySeqNo the position that two live copies of each of those shards have applied
     */
    public void updateRegion(String region, long receivedSeqNo, long appliedSeqNo, long secondCopySeqNo) {
        regionLimits
                .computeIfAbsent(
                        region, _ -> new RegionRateLimit(tickInterval, silenceTimeout, minimumRate, initialRate))
                .updateProgress(
                        measureProgress(receivedSeqNo, appliedSeqNo), measureProgress(receivedSeqNo, secondCopySeqNo));
        refillBudget();
    }

    /** Returns the current limit in writes per second, or infinity. Thread-safe. */
    public double getRateLimit() {
        return rateLimit;
    }

    /** Returns the rate at which a queue can be expected to drain. One report can lower the limit far below that. */
    public double getExpectedRate() {
        return Math.max(rateLimit, averageRateLimit);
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
    public void chargeCost(double cost) {
        availableCost -= cost;
    }

    private RegionRateLimit.Progress measureProgress(long receivedSeqNo, long appliedSeqNo) {
        long nanoTime = loop.getNanoTime();
        long drainedSeqNo = Math.min(receivedSeqNo, appliedSeqNo);
        double drainedCost = timeline.getTotalCost(drainedSeqNo);
        return new RegionRateLimit.Progress(
                getTime(),
                drainedCost,
                timeline.getTotalCost(Long.MAX_VALUE) - drainedCost,
                timeline.getBacklogAgeNanos(drainedSeqNo, nanoTime) / NANOS_PER_SECOND,
                timeline.getBacklogAgeNanos(receivedSeqNo - 1, nanoTime) / NANOS_PER_SECOND);
    }

    private void refillBudget() {
        double time = getTime();
        double limit = Double.POSITIVE_INFINITY;
        for (RegionRateLimit regionLimit : regionLimits.values()) {
            limit = Math.min(limit, regionLimit.getLimit(time));
        }

        double rate = Math.max(limit, minimumRate);
        availableCost = Double.isInfinite(rate)
                ? minimumRate * BURST_SECONDS
                : Math.min(rate * BURST_SECONDS, availableCost + rate * (time - refillTime));
        averageRateLimit = Double.isInfinite(rate) || Double.isInfinite(averageRateLimit)
                ? rate
                : averageRateLimit + (rate - averageRateLimit) * Math.min(1, (time - refillTime) / AVERAGING_SECONDS);
        refillTime = time;
        rateLimit = rate;
    }

    private double getTime() {
        return (loop.getNanoTime() - startNanos) / NANOS_PER_SECOND;
    }
}
