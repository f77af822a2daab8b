package dev.tidemark.protocol.home;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LongSummaryStatistics;

/**
 * The requests of one shape at one gateway. They get low priority if they keep the leader's queue full, and exceed the allowance that they
 * have earned without queueing. Costs are in writes, and times in seconds. See journal/admission-classes.md. Not thread-safe.
 */
final class WriteFlow {
    private static final double INTERVAL_SECONDS = 0.25;

    /** A change of state needs the same evidence in this many consecutive intervals. */
    private static final int EVIDENCE_INTERVAL_COUNT = 4;

    private static final int MAX_FLAT_INTERVAL_COUNT = 2;

    /**
     * The pending cost of unthrottled writers is constant, whereas that of paced ones grows, drains or varies at random. It counts as
     * constant if its lowest peak is this part of its highest.
     */
    private static final double CONSTANT_PEAK_RATIO = 0.97;

    /** The same over a longer time, for writers that pause between bulks or vary their size. */
    private static final double STEADY_PEAK_RATIO = 0.75;

    private static final int STEADY_INTERVAL_COUNT = 16;

    /** A flow with few pending writes may send at this rate, because it may only be waiting behind a batch job. */
    private static final double MIN_ALLOWANCE_RATE = 50;

    /** The allowance per write of the paced rate. It covers the load of another gateway that fails. */
    private static final double ALLOWANCE_RATIO = 2;

    /** Unused allowance is kept for this long, which covers the burst after a failover. */
    private static final double ALLOWANCE_SECONDS = 10;

    private static final double RATE_RISE_SECONDS = 2;
    private static final double RATE_DECAY_SECONDS = 10;

    /** A flow that is refused overloads the cluster. In the normal class, it would keep the regions over a second behind. */
    private static final double REFUSED_RATE_DECAY_SECONDS = 1;

    enum State {
        /** The writers choose their rate. */
        PACED,
        /** The writers send as fast as they are answered. */
        UNTHROTTLED
    }

    /** What the leader's queue did to a request. */
    enum Admission {
        IMMEDIATE,
        QUEUED,
        REFUSED,
        UNKNOWN
    }

    private static final class Interval {
        final double startTime;
        long peakCost;
        long sentCost;
        int immediateCount;
        int queuedCount;
        int refusedCount;

        Interval(double startTime, long pendingCost) {
            this.startTime = startTime;
            peakCost = pendingCost;
        }
    }

    /** Of the latest consecutive intervals in which most requests queued. */
    private final Deque<Long> queuedPeakCosts = new ArrayDeque<>();

    private State state;
    private Interval interval;
    private int immediateIntervalCount;
    private int growingIntervalCount;
    private int flatIntervalCount;
    private long highestPeakCost;
    private long pendingCost;
    private long normalPendingCost;

    /** The rate that the flow has sent without queueing. */
    private double pacedRate;

    private double allowance;
    private double lastRequestTime;

    WriteFlow(State initialState, double time) {
        state = initialState;
        allowance = initialState == State.PACED ? MIN_ALLOWANCE_RATE * ALLOWANCE_SECONDS : 0;
        interval = new Interval(time, 0);
        lastRequestTime = time;
    }

    long getNormalPendingCost() {
        return normalPendingCost;
    }

    WritePriority startRequest(long cost, double time) {
        boolean isLight = pendingCost <= MIN_ALLOWANCE_RATE * ALLOWANCE_SECONDS;
        double allowanceRate = (isLight ? MIN_ALLOWANCE_RATE : 0) + ALLOWANCE_RATIO * pacedRate;
        allowance = Math.min(allowanceRate * ALLOWANCE_SECONDS, allowance + allowanceRate * (time - lastRequestTime));
        lastRequestTime = time;
        WritePriority priority = state == State.PACED || cost <= allowance ? WritePriority.NORMAL : WritePriority.LOW;
        allowance = Math.max(0, allowance - cost);
        pendingCost += cost;
        normalPendingCost += priority == WritePriority.NORMAL ? cost : 0;
        interval.sentCost += cost;
        interval.peakCost = Math.max(interval.peakCost, pendingCost);
        return priority;
    }

    /** Returns whether {@link #endInterval} is due. */
    boolean finishRequest(long cost, WritePriority priority, Admission admission, double time) {
        pendingCost -= cost;
        normalPendingCost -= priority == WritePriority.NORMAL ? cost : 0;
        switch (admission) {
            case IMMEDIATE -> interval.immediateCount++;
            case QUEUED -> interval.queuedCount++;
            case REFUSED -> interval.refusedCount++;
            case UNKNOWN -> {
                return false;
            }
        }
        return time - interval.startTime >= INTERVAL_SECONDS;
    }

    /** {@code maxNormalPendingCost} is that of the gateway's largest flow. A smaller one may only wait behind it. */
    void endInterval(long maxNormalPendingCost, double time) {
        double seconds = time - interval.startTime;
        if (interval.immediateCount > interval.queuedCount + interval.refusedCount) {
            observeImmediateInterval(seconds);
        } else {
            observeQueuedInterval(seconds, maxNormalPendingCost);
        }
        interval = new Interval(time, pendingCost);
    }

    private void observeImmediateInterval(double seconds) {
        queuedPeakCosts.clear();
        growingIntervalCount = 0;
        if (++immediateIntervalCount >= EVIDENCE_INTERVAL_COUNT) {
            state = State.PACED;
            highestPeakCost = 0;
            double rate = interval.sentCost / seconds;
            pacedRate += (rate - pacedRate)
                    * Math.min(1, seconds / (rate > pacedRate ? RATE_RISE_SECONDS : RATE_DECAY_SECONDS));
        }
    }

    private void observeQueuedInterval(double seconds, long maxNormalPendingCost) {
        immediateIntervalCount = 0;
        if (interval.peakCost > highestPeakCost) {
            // A backlog of few large requests has no new peak in some intervals.
            growingIntervalCount = flatIntervalCount > MAX_FLAT_INTERVAL_COUNT ? 1 : growingIntervalCount + 1;
            flatIntervalCount = 0;
            highestPeakCost = interval.peakCost;
        } else {
            flatIntervalCount++;
        }
        queuedPeakCosts.addLast(interval.peakCost);
        if (queuedPeakCosts.size() > STEADY_INTERVAL_COUNT) {
            queuedPeakCosts.removeFirst();
        }
        if (growingIntervalCount >= EVIDENCE_INTERVAL_COUNT && flatIntervalCount == 0 && interval.refusedCount == 0) {
            state = State.PACED;
        } else if (state == State.PACED && keepsQueueFull(maxNormalPendingCost)) {
            state = State.UNTHROTTLED;
            highestPeakCost = Collections.max(queuedPeakCosts);
            growingIntervalCount = 0;
        } else if (state == State.UNTHROTTLED) {
            pacedRate *=
                    Math.exp(-seconds / (interval.refusedCount > 0 ? REFUSED_RATE_DECAY_SECONDS : RATE_DECAY_SECONDS));
        }
    }

    private boolean keepsQueueFull(long maxNormalPendingCost) {
        if (hasConstantPeaks(EVIDENCE_INTERVAL_COUNT, CONSTANT_PEAK_RATIO)) {
            return 2 * interval.peakCost >= maxNormalPendingCost
                    || hasConstantPeaks(STEADY_INTERVAL_COUNT, CONSTANT_PEAK_RATIO);
        }
        boolean overflows = interval.refusedCount > 0 && queuedPeakCosts.size() >= EVIDENCE_INTERVAL_COUNT;
        return interval.peakCost >= maxNormalPendingCost
                && (overflows || hasConstantPeaks(STEADY_INTERVAL_COUNT, STEADY_PEAK_RATIO));
    }

    private boolean hasConstantPeaks(int intervalCount, double minRatio) {
        LongSummaryStatistics peaks = queuedPeakCosts.reversed().stream()
                .limit(intervalCount)
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return peaks.getCount() == intervalCount && peaks.getMin() >= minRatio * peaks.getMax();
    }
}
