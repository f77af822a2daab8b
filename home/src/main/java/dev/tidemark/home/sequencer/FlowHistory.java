package dev.tidemark.home.sequencer;

import dev.tidemark.protocol.home.WriteShape;
import java.time.Duration;

/** What the leader remembers of the requests of one {@link WriteShape}, in both priorities. Confined to the event loop. */
final class FlowHistory {
    /** Refusals over this time are an overload, and not the burst after a stall. */
    private static final Duration MIN_OVERLOAD_DURATION = Duration.ofSeconds(1);

    private static final Duration MAX_REFUSAL_INTERVAL = Duration.ofSeconds(3);
    private static final Duration MAX_LOW_REQUEST_INTERVAL = Duration.ofSeconds(30);
    private static final int AVERAGED_RECORD_COUNT = 256;

    private double meanCost = 1;
    private boolean hasLowRequests;
    private long lastLowRequestNanos;
    private boolean hasRefusals;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    /** Returns the expected cost of an operation, in writes. It is at most 1. */
    double getMeanCost() {
        return meanCost;
    }

    void recordCost(double cost) {
        meanCost += (Math.min(1, cost) - meanCost) / AVERAGED_RECORD_COUNT;
    }

    void recordLowRequest(long nanoTime) {
        lastLowRequestNanos = nanoTime;
        hasLowRequests = true;
    }

    /** A gateway also gives some requests of a batch job normal priority. */
    boolean isBatchJob(long nanoTime) {
        return hasLowRequests && nanoTime - lastLowRequestNanos <= MAX_LOW_REQUEST_INTERVAL.toNanos();
    }

    void recordRefusal(long nanoTime) {
        firstRefusalNanos = hasRecentRefusal(nanoTime) ? firstRefusalNanos : nanoTime;
        lastRefusalNanos = nanoTime;
        hasRefusals = true;
    }

    boolean isOverloaded(long nanoTime) {
        return hasRecentRefusal(nanoTime) && lastRefusalNanos - firstRefusalNanos >= MIN_OVERLOAD_DURATION.toNanos();
    }

    private boolean hasRecentRefusal(long nanoTime) {
        return hasRefusals && nanoTime - lastRefusalNanos <= MAX_REFUSAL_INTERVAL.toNanos();
    }
}
