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

    private int callCount;
    private double latencyNanos;
    private long lastSampleNanos;
    private long lastAvailableNanos;

    /** The time of the last response, or of the start of the only call if that is later. */
    private long lastProgressNanos;

    NodeLoad(long nowNanos) {
        lastSampleNanos = nowNanos;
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

    /** A refusal or a lost connection counts as the slowest answer, or else such a node would attract calls. */
    synchronized void finishCall(long startNanos, long nowNanos, boolean refused) {
        callCount--;
        long sampleNanos = refused ? MAX_SAMPLE_NANOS : Math.min(nowNanos - startNanos, MAX_SAMPLE_NANOS);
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
