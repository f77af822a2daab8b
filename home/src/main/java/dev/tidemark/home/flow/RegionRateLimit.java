package dev.tidemark.home.flow;

/**
 * Derives the write rate that one region permits from its reports. {@link #selectState} has every transition, and
 * {@link #computeLimit} the limit in each state. Rates are in write cost per second, and times in seconds. See
 * journal/flow-control.md. Not thread-safe.
 */
final class RegionRateLimit {
    /** A backlog that is older than this and a tick interval is a standing queue. The age includes the round trip. */
    private static final double SATURATED_AGE_SECONDS = 1.1;

    /** The backlog's age, beyond a tick interval, at which the limit equals the capacity. */
    private static final double TARGET_AGE_SECONDS = 1.5;

    /** The limit would bring the backlog to its target in this time. */
    private static final double CORRECTION_SECONDS = 0.6;

    /** A region's capacity starts at this multiple of the minimum rate, and decays to it while it is unused. */
    private static final double UNMEASURED_CAPACITY_RATIO = 2.5;

    private static final double CAPACITY_DECAY_SECONDS = 90;
    private static final double DRAIN_WINDOW_SECONDS = 1.5;

    /** The baseline rate is an average over this time, and a recovering region's speed is compared over two of them. */
    static final double TREND_WINDOW_SECONDS = 6;

    /** The least ratio of the limit to the drain rate. The remainder reduces the backlog. */
    private static final double MIN_LIMIT_RATIO = 0.65;

    /** A region that drains less than this part of its baseline rate has a fault. */
    private static final double IMPAIRED_RATIO = 0.5;

    /** Two rates within this ratio count as equal. */
    private static final double RATE_TOLERANCE_RATIO = 1.1;

    /** An impaired region's limit gains its baseline rate in this time, and grows quadratically. */
    private static final double IMPAIRED_GROWTH_SECONDS = 30;

    enum State {
        /** The region sends no reports, and does not limit writes. */
        UNREACHABLE,
        /** The region has returned with a backlog, and does not limit writes unless it would never catch up. */
        RECOVERING,
        /** The region keeps up. The rate can rise to about three times the highest that it has recently drained. */
        CURRENT,
        /** The region has a standing queue. The limit follows its drain rate. */
        SATURATED,
        /** The region has stalled or become far slower, which slower writes would not repair. Only additional load waits. */
        IMPAIRED
    }

    /**
     * A region's report at {@code time}, in seconds.
     *
     * @param drainedCost the total cost through the position that both its link and every shard have reached
     * @param backlogCost the committed cost after that position
     * @param backlogAgeSeconds the age of the oldest record after that position
     * @param drainedWriteRate the rate at which home committed the records of the trend window before that position
     */
    record Progress(
            double time, double drainedCost, double backlogCost, double backlogAgeSeconds, double drainedWriteRate) {}

    private final double tickInterval;
    private final double reportTimeout;
    private final double minimumRate;
    private DrainHistory history = new DrainHistory();
    private Progress latest = new Progress(Double.NEGATIVE_INFINITY, 0, 0, 0, 0);
    private State state = State.UNREACHABLE;
    private double stateStartTime;
    private double limit = Double.POSITIVE_INFINITY;

    /** The drain rate that the region is known to reach. */
    private double capacity;

    /** The write rate at the end of the last trend window throughout which the region was current. */
    private double baselineRate;

    /** Home always admits {@code minimumRate}, and committed {@code initialRate} before this leader's term. */
    RegionRateLimit(double tickInterval, double reportTimeout, double minimumRate, double initialRate) {
        this.tickInterval = tickInterval;
        this.reportTimeout = reportTimeout;
        this.minimumRate = minimumRate;
        capacity = Math.max(UNMEASURED_CAPACITY_RATIO * minimumRate, initialRate);
        setBaselineRate(initialRate);
    }

    State getState(double time) {
        return time - latest.time() > reportTimeout ? State.UNREACHABLE : state;
    }

    /** Returns the limit as of the last report, which may be infinite or below the minimum rate. */
    double getLimit(double time) {
        return getState(time) == State.UNREACHABLE ? Double.POSITIVE_INFINITY : limit;
    }

    /** {@code writeRate} is the rate at which home has committed during the last trend window. */
    void updateProgress(Progress progress, double writeRate) {
        double time = progress.time();
        double elapsed = Math.min(time - latest.time(), reportTimeout);
        // A backlog that ages faster than time passes belongs to a shard that has restarted from an older position.
        boolean returned = getState(time) == State.UNREACHABLE
                || progress.backlogAgeSeconds() - latest.backlogAgeSeconds() > elapsed + SATURATED_AGE_SECONDS;
        if (returned) {
            history = new DrainHistory();
            enterState(State.RECOVERING, time);
        }
        if (returned || progress.backlogCost() == 0 || progress.drainedCost() > latest.drainedCost()) {
            history.addAdvance(time, progress.drainedCost());
            history.discardBefore(time - 2 * TREND_WINDOW_SECONDS);
        }
        latest = progress;
        double drainRate = history.computeRate(time - DRAIN_WINDOW_SECONDS, time);
        State next = selectState(drainRate, writeRate);
        if (next != state) {
            enterState(next, time);
        }
        updateEstimates(drainRate, writeRate, elapsed);
        limit = computeLimit(drainRate);
    }

    private State selectState(double drainRate, double writeRate) {
        if (latest.backlogAgeSeconds() <= SATURATED_AGE_SECONDS + tickInterval) {
            return State.CURRENT;
        }
        double impairedRate = IMPAIRED_RATIO * baselineRate;
        return switch (state) {
            case CURRENT, SATURATED -> drainRate < impairedRate ? State.IMPAIRED : State.SATURATED;
            // The drain rate is too low while its window contains the end of a stall.
            case IMPAIRED ->
                Math.min(drainRate, computePreviousRate(DRAIN_WINDOW_SECONDS)) < impairedRate
                        ? State.IMPAIRED
                        : State.SATURATED;
            case UNREACHABLE, RECOVERING -> needsLimitToCatchUp(writeRate) ? State.SATURATED : State.RECOVERING;
        };
    }

    /** A restarted process is slow at first, and needs no limit as long as compiling its code makes it faster. */
    private boolean needsLimitToCatchUp(double writeRate) {
        double drainRate = history.computeRate(latest.time() - TREND_WINDOW_SECONDS, latest.time());
        return getStateSeconds() >= 2 * TREND_WINDOW_SECONDS
                && drainRate <= writeRate
                && drainRate <= RATE_TOLERANCE_RATIO * computePreviousRate(TREND_WINDOW_SECONDS)
                && drainRate >= Math.max(minimumRate, IMPAIRED_RATIO * baselineRate);
    }

    private void updateEstimates(double drainRate, double writeRate, double elapsed) {
        if (state == State.SATURATED) {
            // Only a region with a standing queue drains at its capacity; a current one drains at the write rate.
            capacity += (drainRate - capacity) * Math.min(1, elapsed / DRAIN_WINDOW_SECONDS);
            return;
        }
        double currentSeconds = state == State.CURRENT ? getStateSeconds() : 0;
        capacity += (UNMEASURED_CAPACITY_RATIO * minimumRate - capacity) * elapsed / CAPACITY_DECAY_SECONDS;
        // A backlog also ends when its shard starts a backfill, which looks like a very high drain rate.
        capacity =
                Math.max(capacity, currentSeconds >= DRAIN_WINDOW_SECONDS ? drainRate : Math.min(drainRate, writeRate));
        if (currentSeconds >= TREND_WINDOW_SECONDS) {
            setBaselineRate(latest.drainedWriteRate());
        }
    }

    private double computeLimit(double drainRate) {
        double window = capacity * (TARGET_AGE_SECONDS + tickInterval);
        double windowLimit = capacity + (window - latest.backlogCost()) / CORRECTION_SECONDS;
        double baselineLimit = RATE_TOLERANCE_RATIO * baselineRate;
        return switch (state) {
            case UNREACHABLE, RECOVERING -> Double.POSITIVE_INFINITY;
            case CURRENT, SATURATED ->
                Math.max(
                        windowLimit,
                        Math.max(MIN_LIMIT_RATIO * drainRate, drainRate > baselineLimit ? baselineLimit : 0));
            case IMPAIRED ->
                Math.max(
                        windowLimit,
                        baselineLimit + baselineRate * Math.pow(getStateSeconds() / IMPAIRED_GROWTH_SECONDS, 2));
        };
    }

    /** Returns the drain rate in the window before the last one. */
    private double computePreviousRate(double windowSeconds) {
        return history.computeRate(latest.time() - 2 * windowSeconds, latest.time() - windowSeconds);
    }

    /** The lower bound lets an idle region's stall count as a fault too. */
    private void setBaselineRate(double writeRate) {
        baselineRate = Math.max(writeRate, IMPAIRED_RATIO * minimumRate);
    }

    private void enterState(State next, double time) {
        state = next;
        stateStartTime = time;
    }

    private double getStateSeconds() {
        return latest.time() - stateStartTime;
    }
}
