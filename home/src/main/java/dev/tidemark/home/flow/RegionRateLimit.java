package dev.tidemark.home.flow;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Derives the write rate that one region can take from its backlog. Rates are in write cost per second, and times in
 * seconds. Not thread-safe.
 *
 * <p>A live region has a window: its measured capacity times the sum of its link's delay and a target queueing delay.
 * The limit exceeds the capacity in proportion to the unused part of the window. A write rate can therefore only about
 * double before the region has shown that it keeps up, which bounds the backlog at the start of a bulk load too.
 *
 * <p>A region that keeps up and then stops has a fault, which slower writes would not end. Such a stall leaves the
 * capacity as it was, and the previous write rate is admitted throughout.
 */
final class RegionRateLimit {
    private static final double TARGET_QUEUEING_DELAY = 1.2;
    private static final double SATURATED_QUEUEING_DELAY = 0.8;
    private static final double CORRECTION_TIME = 0.6;
    private static final double MAX_LINK_DELAY = 0.6;
    private static final double LINK_DELAY_DRIFT_PER_SECOND = 0.01;
    private static final double CAPACITY_DECAY_TIME = 90;
    private static final double LIVE_SAMPLE_WINDOW = 1.5;

    /** A standing queue drains by at most the remainder, so one that drains fast by itself delays no write. */
    private static final double MIN_DRAIN_RATE_RATIO = 0.7;

    private static final double MIN_STALL_TIME = 0.6;
    private static final double STALLED_RATE_RATIO = 1.25;

    /** An overloaded replica advances in large steps, so a gap within this time after a standing queue is no stall. */
    private static final double MIN_UNSATURATED_TIME = 2;

    /** After this long without progress, a live region counts as recovering. */
    private static final double MAX_STALL_TIME = 10;

    private static final double UNMEASURED_CAPACITY_RATIO = 2.5;

    private static final double RECOVERED_BACKLOG_AGE = 1;
    private static final double MAX_INITIAL_LIVE_BACKLOG_AGE = 3;

    /**
     * A region's progress at {@code time}.
     *
     * @param drainedCost the total cost through the position that both the link and every shard have reached
     * @param backlogCost the committed cost after that position
     * @param backlogAge the age of the oldest record after that position
     * @param linkDelay the age of the newest record that the link has delivered: at least one round trip
     */
    record Progress(double time, double drainedCost, double backlogCost, double backlogAge, double linkDelay) {}

    private final Deque<Progress> samples = new ArrayDeque<>();
    private final double tickInterval;
    private final double silenceTimeout;
    private final double minimumRate;
    private final double minimumCapacity;
    private double capacity;

    private double lastAdvanceTime;
    private double lastSaturatedTime = Double.NEGATIVE_INFINITY;

    /** The time of the last advance at which the region was keeping up, and its drain rate then. */
    private double steadyTime;

    private double steadyRate;

    /** Until this time, the samples contain a stall. */
    private double stallExpiryTime;

    private double linkDelay = MAX_LINK_DELAY;
    private CatchUpLimit catchUpLimit;
    private final CatchUpLimit secondCopyLimit;
    private boolean recovering;
    private double limit = Double.POSITIVE_INFINITY;

    /** The capacity estimate starts at {@code initialCapacity}. Home always admits {@code minimumRate}. */
    RegionRateLimit(double tickInterval, double silenceTimeout, double minimumRate, double initialCapacity) {
        this.tickInterval = tickInterval;
        this.silenceTimeout = silenceTimeout;
        this.minimumRate = minimumRate;
        this.minimumCapacity = UNMEASURED_CAPACITY_RATIO * minimumRate;
        secondCopyLimit = CatchUpLimit.createForSecondCopy(minimumRate);
        catchUpLimit = CatchUpLimit.createForRegion(minimumRate);
        this.capacity = Math.max(minimumCapacity, initialCapacity);
    }

    /** Returns the limit as of the last report, which may be negative; infinity if the region has become silent. */
    double getLimit(double time) {
        return samples.isEmpty() || time - samples.getLast().time() > silenceTimeout
                ? Double.POSITIVE_INFINITY
                : Math.min(limit, secondCopyLimit.getLimit());
    }

    /** {@code progress} is that of the most advanced copy of each shard. */
    void updateProgress(Progress progress, Progress secondCopyProgress) {
        secondCopyLimit.updateProgress(secondCopyProgress);
        double elapsed =
                samples.isEmpty() ? 0 : progress.time() - samples.getLast().time();
        if (samples.isEmpty()
                || progress.backlogCost() == 0
                || progress.drainedCost() > samples.getLast().drainedCost()) {
            lastAdvanceTime = progress.time();
        }
        updateRecovering(progress, elapsed);
        linkDelay = Math.min(
                Math.min(linkDelay + elapsed * LINK_DELAY_DRIFT_PER_SECOND, MAX_LINK_DELAY), progress.linkDelay());
        samples.addLast(progress);

        Progress oldest = samples.removeFirst();
        while (!samples.isEmpty() && progress.time() - samples.getFirst().time() >= LIVE_SAMPLE_WINDOW) {
            oldest = samples.removeFirst();
        }
        samples.addFirst(oldest);
        double span = progress.time() - oldest.time();
        double drainRate = span == 0 ? 0 : (progress.drainedCost() - oldest.drainedCost()) / span;
        if (!recovering) {
            updateLiveLimit(progress, span >= LIVE_SAMPLE_WINDOW / 3 ? drainRate : capacity, elapsed);
        } else {
            catchUpLimit.updateProgress(progress);
            limit = catchUpLimit.getLimit();
        }
    }

    private void updateRecovering(Progress progress, double elapsed) {
        // A backlog that ages faster than time passes belongs to a shard that has restarted from an older position.
        boolean restarted = samples.isEmpty()
                ? progress.backlogAge() > MAX_INITIAL_LIVE_BACKLOG_AGE
                : elapsed > silenceTimeout
                        || progress.backlogAge() - samples.getLast().backlogAge() > elapsed + RECOVERED_BACKLOG_AGE;
        boolean wasRecovering = recovering;
        boolean stopped = progress.time() - lastAdvanceTime > MAX_STALL_TIME;
        recovering = (recovering || restarted || stopped) && progress.backlogAge() >= RECOVERED_BACKLOG_AGE;
        if (restarted || recovering != wasRecovering) {
            samples.clear();
            catchUpLimit = CatchUpLimit.createForRegion(minimumRate);
            limit = Double.POSITIVE_INFINITY;
        }
    }

    private void updateLiveLimit(Progress progress, double drainRate, double elapsed) {
        double baseDelay = linkDelay + tickInterval;
        boolean saturated = progress.backlogAge() - baseDelay > SATURATED_QUEUEING_DELAY;
        lastSaturatedTime = saturated ? progress.time() : lastSaturatedTime;
        boolean stalled = updateStall(progress.time(), drainRate);
        if (stalled) {
            capacity = Math.max(capacity, drainRate);
        } else if (saturated) {
            // Only a region with a standing queue drains at its capacity; any other drains at the write rate.
            capacity += (drainRate - capacity) * Math.min(1, elapsed);
        } else {
            capacity += (minimumCapacity - capacity) * elapsed / CAPACITY_DECAY_TIME;
            capacity = Math.max(capacity, drainRate);
        }

        double window = capacity * (baseDelay + TARGET_QUEUEING_DELAY);
        limit = Math.max(
                capacity + (window - progress.backlogCost()) / CORRECTION_TIME,
                Math.max(stalled ? STALLED_RATE_RATIO * steadyRate : 0, MIN_DRAIN_RATE_RATIO * drainRate));
    }

    /** Returns whether the region is stalled, or has been within the sample window. */
    private boolean updateStall(double time, double drainRate) {
        if (time == lastAdvanceTime && time >= stallExpiryTime && time - lastSaturatedTime >= MIN_UNSATURATED_TIME) {
            steadyTime = time;
            steadyRate = drainRate;
        }
        if (lastAdvanceTime == steadyTime && time - steadyTime >= MIN_STALL_TIME) {
            stallExpiryTime = time + LIVE_SAMPLE_WINDOW;
        }
        return time < stallExpiryTime;
    }
}
