package dev.tidemark.gateway.read;

import java.time.Duration;

/** One gateway's estimate of how long an index node takes to answer. Thread-safe. */
final class NodeLoad {
    /** Differences in latency well below this hardly affect the choice of a node. */
    private static final double BASE_LATENCY_NANOS = Duration.ofMillis(2).toNanos();

    /** Bounds the effect of one expensive search, which says little about its node. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();

    /** The estimate for a node without calls decays, so that the node is tried again. */
    private static final double DECAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final double SAMPLE_WEIGHT = 0.125;
    private static final int BASE_CALL_COUNT = 4;

    /** A node that has been unavailable for this long may have restarted, with a cold JIT compiler and empty caches. */
    private static final long MIN_RESTART_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

    /** A node is probed if its slowdown is this many times that of the chosen node. */
    private static final double PROBED_SLOWDOWN_RATIO = 2;

    /** For how long after its last rejection a node's calls are limited. */
    private static final long LIMIT_NANOS = Duration.ofSeconds(2).toNanos();

    private static final double LIMIT_DECREASE_RATIO = 0.875;
    private static final double LIMIT_INCREASE_PER_RESPONSE = 1.0 / 128;

    /** A node that is full of other gateways' calls still gets this many, so that each gateway obtains a share. */
    private static final int MIN_CALL_LIMIT = 16;

    /** How a call has ended. */
    enum Outcome {
        ANSWERED,
        /** The node's queue was full. */
        REJECTED,
        /** The connection was lost, or the node was silent. */
        LOST
    }

    private double callLimit;
    private long limitEndNanos;
    private int callCount;
    private double latencyNanos;
    private long lastSampleNanos;
    private long lastAvailableNanos;

    /** The time of the last response, or of the start of the only call if that is later. */
    private long lastProgressNanos;

    NodeLoad(long nowNanos) {
        lastSampleNanos = nowNanos;
        limitEndNanos = nowNanos;
        lastAvailableNanos = nowNanos - MIN_RESTART_NANOS;
    }

    /** Records that the node has a current replica. A new or restarted node counts as slow until it shows otherwise. */
    synchronized void recordAvailability(long nowNanos) {
        if (nowNanos - lastAvailableNanos >= MIN_RESTART_NANOS) {
            latencyNanos = MAX_SAMPLE_NANOS;
            lastSampleNanos = nowNanos;
        }
        lastAvailableNanos = nowNanos;
    }

    synchronized void startCall(long nowNanos) {
        if (callCount++ == 0) {
            lastProgressNanos = nowNanos;
        }
    }

    /** Returns whether the node is idle only because it is much slower than one with {@code chosenSlowdown}. */
    synchronized boolean needsProbe(long nowNanos, double chosenSlowdown) {
        return callCount == 0
                && nowNanos - lastSampleNanos >= PROBE_INTERVAL_NANOS
                && computeSlowdown(nowNanos) >= PROBED_SLOWDOWN_RATIO * chosenSlowdown;
    }

    /** Returns whether the node would probably reject a further call. */
    synchronized boolean isSaturated(long nowNanos) {
        return nowNanos - limitEndNanos < 0 && callCount >= callLimit;
    }

    /** A rejection or a lost connection counts as the slowest answer, or else such a node would attract calls. */
    synchronized void finishCall(long startNanos, long nowNanos, Outcome outcome) {
        callCount--;
        if (outcome == Outcome.REJECTED) {
            callLimit = Math.max(MIN_CALL_LIMIT, LIMIT_DECREASE_RATIO * callCount);
            limitEndNanos = nowNanos + LIMIT_NANOS;
        } else {
            callLimit += LIMIT_INCREASE_PER_RESPONSE;
        }
        long sampleNanos =
                outcome == Outcome.ANSWERED ? Math.min(nowNanos - startNanos, MAX_SAMPLE_NANOS) : MAX_SAMPLE_NANOS;
        latencyNanos = (1 - SAMPLE_WEIGHT) * estimateLatency(nowNanos) + SAMPLE_WEIGHT * sampleNanos;
        lastSampleNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    /** A node that stalls, as in a garbage collection, counts as slow before any of its calls has ended. */
    synchronized double computeSlowdown(long nowNanos) {
        double stallNanos = callCount == 0 ? 0 : Math.min(nowNanos - lastProgressNanos, MAX_SAMPLE_NANOS);
        return 1 + Math.max(estimateLatency(nowNanos), stallNanos) / BASE_LATENCY_NANOS;
    }

    /** The latency is squared, so that a slow node gets far less than a share in proportion to its speed. */
    synchronized double computeCost(long nowNanos) {
        double slowdown = computeSlowdown(nowNanos);
        return slowdown * slowdown * (BASE_CALL_COUNT + callCount);
    }

    private double estimateLatency(long nowNanos) {
        double age = Math.max(0, nowNanos - lastSampleNanos) / DECAY_NANOS;
        return latencyNanos / (1 + age * age);
    }
}
