package dev.tidemark.gateway.read;

import java.time.Duration;

/** One gateway's estimate of how long an index node takes to answer. Thread-safe. */
final class NodeLoad {
    /** Differences in latency well below this hardly affect the choice of a node. */
    private static final double BASE_LATENCY_NANOS = Duration.ofMillis(2).toNanos();

    /** Bounds the effect of one expensive search, which says little about its node. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();

    /** The estimate for an avoided node fades, so that the node is tried again. */
    private static final double DECAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final double SAMPLE_WEIGHT = 0.125;
    private static final int BASE_CALL_COUNT = 4;

    private int callCount;
    private double latencyNanos;
    private long lastSampleNanos;

    synchronized void startCall() {
        callCount++;
    }

    /** A refusal counts as the slowest answer, or else a node that refuses at once would attract calls. */
    synchronized void finishCall(long startNanos, long nowNanos, boolean refused) {
        callCount--;
        long sampleNanos = refused ? MAX_SAMPLE_NANOS : Math.min(nowNanos - startNanos, MAX_SAMPLE_NANOS);
        latencyNanos = (1 - SAMPLE_WEIGHT) * estimateLatency(nowNanos) + SAMPLE_WEIGHT * sampleNanos;
        lastSampleNanos = nowNanos;
    }

    /** The latency is squared, so that a slow node gets far less than a share in proportion to its speed. */
    synchronized double computeCost(long nowNanos) {
        double slowdown = 1 + estimateLatency(nowNanos) / BASE_LATENCY_NANOS;
        return slowdown * slowdown * (BASE_CALL_COUNT + callCount);
    }

    private double estimateLatency(long nowNanos) {
        return latencyNanos / (1 + Math.pow(Math.max(0, nowNanos - lastSampleNanos) / DECAY_NANOS, 2));
    }
}
