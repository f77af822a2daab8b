package dev.tidemark.home.flow;

/**
 * Derives the write rate that one region, or the second copies on one of its nodes, permit. {@link #selectState} has every transition, and
 * {@link #computeLimit} the limit in each state. Rates are in write cost per second, and times in seconds. See
 * journal/flow-control.md. Not thread-safe.
 */
final class RegionRateLimit {
    /** A backlog that is older than this and a tick interval is a standing queue. The age includes the round trip. */
    private static final double SATURATED_AGE_SECONDS = 1.1;

    /** The backlog's age, beyond a tick interval, at which the limit equals the capacity. */
    private static final double TARGET_AGE_SECONDS = 1.5;

    /** The same once a queue stands. A replica's records become searchable up to eight ticks after it has reported them. */
    private static final double SATURATED_TARGET_AGE_SECONDS = 1.2;

    /** The limit would bring the backlog to its target in this time. */
    private static final double CORRECTION_SECONDS = 0.6;

    /** Beyond this age and a tick interval, the latest sample of the drain rate replaces a higher capacity. */
    private static final double QUEUED_AGE_SECONDS = 0.5;

    /** The least duration of a sample. A region has stalled after twice the last sample's duration without an advance. */
    private static final double SAMPLE_SECONDS = 0.5;

    /**
     * A region's capacity starts at this multiple of the minimum rate, and decays to it while it is unused. A region
     * that drains only the minimum rate must drain the resulting window within 3 s.
     */
    private static final double UNMEASURED_CAPACITY_RATIO = 1.5;

    private static final double CAPACITY_DECAY_SECONDS = 90;

    private static final double DRAIN_WINDOW_SECONDS = 1.5;

    /** The baseline rate is an average over this time, and a recovering region's speed is compared over two of them. */
    static final double TREND_WINDOW_SECONDS = 6;

    /** The least ratio of the limit to the drain rate. The remainder reduces the backlog. */
    private static final double MIN_LIMIT_RATIO = 0.65;

    /** Writes are not held below this part of the baseline rate for a backlog of over {@link #MAX_DRAIN_SECONDS}. */
    private static final double IMPAIRED_RATIO = 0.5;

    private static final double MAX_DRAIN_SECONDS = 60;

    /** Two rates within this ratio count as equal. */
    private static final double RATE_TOLERANCE_RATIO = 1.1;

    /** An impaired or recovering region's limit gains its baseline rate in this time, and grows quadratically. */
    private static final double IMPAIRED_GROWTH_SECONDS = 30;

    enum State {
        /** The region sends no reports. It does not lower the write rate, and soon does not limit it. */
        UNREACHABLE,
        /** The region has returned with a backlog. It does not lower the write rate, unless it would never catch up. */
        RECOVERING,
        /** The region keeps up. The rate can rise to about three times the highest that it has recently drained. */
        CURRENT,
        /** The region has a standing queue. The limit follows its drain rate. */
        SATURATED,
        /** The region has stalled or is slower than the minimum rate, so no limit bounds its lag. Only additional load waits. */
        IMPAIRED;

        boolean isBacklogBounded() {
            return this == CURRENT || this == SATURATED;
        }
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
    private double latestWriteRate;
    private State state = State.UNREACHABLE;
    private double stateStartTime;
    private double limit = Double.POSITIVE_INFINITY;

    /** The drain rate that the region is known to reach. */
    private double capacity;

    /** The write rate at the end of the last trend window throughout which the region was current. */
    private double baselineRate;

    /** Home always admits {@code minimumRate}, and committed {@code initialRate} before the first report. */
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

    double computeDrainRate(double windowSeconds) {
        return history.computeRate(latest.time() - windowSeconds, latest.time());
    }

    boolean hasSpareCapacity(double time) {
        return getState(time) == State.CURRENT && latest.backlogAgeSeconds() <= QUEUED_AGE_SECONDS + tickInterval;
    }

    double getBacklogAgeSeconds() {
        return latest.backlogAgeSeconds();
    }

    /** Returns whether the region is unreachable, or has returned with an old backlog. */
    boolean hasOutage(double time) {
        return getState(time) == State.UNREACHABLE || isRecoveringFromOutage();
    }

    /** Returns the limit as of the last report, which may be infinite or below the minimum rate. */
    double getLimit(double time) {
        return getState(time) == State.UNREACHABLE
                ? Math.max(limit, computeSilenceLimit(time - latest.time(), reportTimeout, latestWriteRate))
                : limit;
    }

    /** Reports are also late on a congested link and after an election, so the write rate is kept for a second timeout. */
    static double computeSilenceLimit(double silenceSeconds, double reportTimeout, double writeRate) {
        return silenceSeconds > 2 * reportTimeout ? Double.POSITIVE_INFINITY : RATE_TOLERANCE_RATIO * writeRate;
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
            setBaselineRate(Math.max(baselineRate, writeRate));
        }
        if (returned || progress.backlogCost() == 0 || progress.drainedCost() > history.getDrainedCost()) {
            history.addAdvance(time, progress.drainedCost());
            history.discardBefore(time - 2 * TREND_WINDOW_SECONDS);
        }
        latest = progress;
        latestWriteRate = writeRate;
        double drainRate = history.computeRate(time - DRAIN_WINDOW_SECONDS, time);
        State next = selectState(writeRate);
        if (next != state) {
            enterState(next, time);
        }
        updateEstimates(drainRate, writeRate, elapsed);
        limit = isRecoveringFromOutage() ? Double.POSITIVE_INFINITY : computeLimit(drainRate);
    }

    private State selectState(double writeRate) {
        if (latest.backlogAgeSeconds() <= SATURATED_AGE_SECONDS + tickInterval) {
            return State.CURRENT;
        }
        DrainHistory.Interval sample = history.getLastInterval(SAMPLE_SECONDS);
        boolean stalled = latest.time() - sample.endTime() > 2 * Math.max(SAMPLE_SECONDS, sample.getSeconds());
        // The last sample may have begun at a higher speed, so the step in progress counts once it takes longer.
        double stepRate =
                Math.min(sample.getRate(), sample.cost() / Math.max(SAMPLE_SECONDS, latest.time() - sample.endTime()));
        boolean seemsImpaired = stalled || isBelowMinimumRate(state == State.SATURATED ? stepRate : sample.getRate());
        if (state == State.CURRENT) {
            return seemsImpaired ? State.IMPAIRED : State.SATURATED;
        }
        if (state == State.SATURATED) {
            // A slow link, or a replica with large records, advances in steps of seconds, so one long step must not
            // release the writers.
            double trendSeconds = Math.min(TREND_WINDOW_SECONDS, SAMPLE_SECONDS + getStateSeconds());
            return seemsImpaired && isBelowMinimumRate(history.computeRate(latest.time() - trendSeconds, latest.time()))
                    ? State.IMPAIRED
                    : State.SATURATED;
        }
        // A sample that began before this state contains the outage, and says nothing about the present speed.
        if (stalled || sample.startTime() < stateStartTime || sample.getSeconds() < SAMPLE_SECONDS) {
            return state;
        }
        boolean skipsTrend = state == State.IMPAIRED || latest.backlogCost() <= sample.getRate() * TREND_WINDOW_SECONDS;
        boolean limited = skipsTrend ? canCatchUpUnderLimit(sample.getRate()) : needsLimitToCatchUp(writeRate);
        return limited ? State.SATURATED : state;
    }

    /** A small backlog does not count, because a link that has just lost packets delivers less than it can. */
    private boolean isBelowMinimumRate(double drainRate) {
        return drainRate <= RATE_TOLERANCE_RATIO * minimumRate
                && latest.backlogCost() > minimumRate * TREND_WINDOW_SECONDS;
    }

    /** A restarted process is slow at first, and needs no limit as long as compiling its code makes it faster. */
    private boolean needsLimitToCatchUp(double writeRate) {
        double drainRate = history.computeRate(latest.time() - TREND_WINDOW_SECONDS, latest.time());
        return getStateSeconds() >= 2 * TREND_WINDOW_SECONDS
                && drainRate <= writeRate
                && drainRate <= RATE_TOLERANCE_RATIO * computePreviousRate(TREND_WINDOW_SECONDS)
                && canCatchUpUnderLimit(drainRate);
    }

    /** Returns whether a limit would end the backlog, without holding back most of the writes for minutes. */
    private boolean canCatchUpUnderLimit(double drainRate) {
        return drainRate > RATE_TOLERANCE_RATIO * minimumRate
                && (drainRate >= IMPAIRED_RATIO * baselineRate
                        || latest.backlogCost() <= drainRate * MAX_DRAIN_SECONDS);
    }

    private void updateEstimates(double drainRate, double writeRate, double elapsed) {
        if (state == State.SATURATED) {
            // Only a region with a standing queue drains at its capacity; a current one drains at the write rate.
            // It also passes positions without any work, as at a jump, so only admitted writes raise the estimate.
            double measuredRate = Math.min(drainRate, Math.max(capacity, writeRate));
            capacity += (measuredRate - capacity) * Math.min(1, elapsed / DRAIN_WINDOW_SECONDS);
            // A later stall must not restore a baseline that the region has failed to keep up with.
            if (drainRate > minimumRate) {
                setBaselineRate(Math.min(baselineRate, latest.drainedWriteRate()));
            }
            return;
        }
        double currentSeconds = state == State.CURRENT ? getStateSeconds() : 0;
        capacity += (UNMEASURED_CAPACITY_RATIO * minimumRate - capacity) * elapsed / CAPACITY_DECAY_SECONDS;
        // A backlog also ends when its shard starts a backfill, which looks like a very high drain rate.
        capacity =
                Math.max(capacity, currentSeconds >= DRAIN_WINDOW_SECONDS ? drainRate : Math.min(drainRate, writeRate));
        if (state == State.CURRENT && latest.backlogAgeSeconds() > 0) {
            // A sample follows a rising load sooner. One above the backlog's write rate is the end of a short stall.
            double sampleRate = history.computeRate(latest.time() - SAMPLE_SECONDS, latest.time());
            capacity = Math.max(capacity, Math.min(sampleRate, latest.backlogCost() / latest.backlogAgeSeconds()));
        }
        if (currentSeconds >= TREND_WINDOW_SECONDS) {
            setBaselineRate(latest.drainedWriteRate());
        } else if (isRecoveringFromOutage()) {
            setBaselineRate(writeRate);
        }
    }

    /** A younger backlog may be that of a saturated region under a new leader. */
    private boolean isRecoveringFromOutage() {
        return state == State.RECOVERING && latest.backlogAgeSeconds() > TREND_WINDOW_SECONDS;
    }

    private double computeLimit(double drainRate) {
        // The averages follow a loss of speed too late: each second of delay adds several seconds of backlog.
        DrainHistory.Interval sample = history.getLastInterval(SAMPLE_SECONDS);
        boolean usesSample = latest.backlogAgeSeconds() > QUEUED_AGE_SECONDS + tickInterval
                && sample.getSeconds() >= SAMPLE_SECONDS
                && (state != State.CURRENT || !isBelowMinimumRate(sample.getRate()));
        double maxRate = usesSample ? sample.getRate() : Double.POSITIVE_INFINITY;
        double windowRate = Math.min(capacity, maxRate);
        double targetAge = state == State.SATURATED ? SATURATED_TARGET_AGE_SECONDS : TARGET_AGE_SECONDS;
        double window = windowRate * (targetAge + tickInterval);
        double backlogLimit = Math.max(
                windowRate + (window - latest.backlogCost()) / CORRECTION_SECONDS,
                MIN_LIMIT_RATIO * Math.min(drainRate, maxRate));
        double baselineLimit = RATE_TOLERANCE_RATIO * baselineRate;
        return switch (state) {
            case UNREACHABLE -> Double.POSITIVE_INFINITY;
            case CURRENT, SATURATED ->
                Math.max(
                        backlogLimit,
                        history.computeRate(Math.min(sample.startTime(), latest.time() - SAMPLE_SECONDS), latest.time())
                                        > baselineLimit
                                ? baselineLimit
                                : 0);
            case RECOVERING, IMPAIRED ->
                Math.max(
                        backlogLimit,
                        baselineLimit + baselineRate * Math.pow(getStateSeconds() / IMPAIRED_GROWTH_SECONDS, 2));
        };
    }

    /** Returns the drain rate in the window before the last one. */
    private double computePreviousRate(double windowSeconds) {
        return history.computeRate(latest.time() - 2 * windowSeconds, latest.time() - windowSeconds);
    }

    /** The lower bound lets the limit grow for a region that was idle before its fault. */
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
