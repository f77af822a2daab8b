package dev.tidemark.channel.backfill;

import dev.tidemark.channel.stream.RunningMinimum;
import dev.tidemark.transport.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates a link's standing queue from one-way delays. The offset between the two clocks cancels against the
 * running minimum for the same sender. Not thread-safe.
 */
final class QueueDelayEstimator {
    private final Map<Address, RunningMinimum> baseDelays = new HashMap<>();
    private long intervalMinimumNanos = Long.MAX_VALUE;
    private long estimateNanos;

    void addSample(Address sender, long sentNanos, long nowNanos) {
        long delayNanos = nowNanos - sentNanos;
        RunningMinimum base = baseDelays.computeIfAbsent(sender, _ -> new RunningMinimum());
        intervalMinimumNanos = Math.min(intervalMinimumNanos, delayNanos - base.addSample(delayNanos, nowNanos));
    }

    /** Forgets every sender that is not in {@code senders}, since a sender that restarts has a new clock. */
    void retainSenders(List<Address> senders) {
        baseDelays.keySet().retainAll(senders);
    }

    /** Returns the least queueing delay since the last call. Without a sample it is the last result, or 0 if idle. */
    long closeInterval(boolean idle) {
        if (intervalMinimumNanos != Long.MAX_VALUE) {
            estimateNanos = intervalMinimumNanos;
        } else if (idle) {
            estimateNanos = 0;
        }
        intervalMinimumNanos = Long.MAX_VALUE;
        return estimateNanos;
    }
}
