package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A published read point.
 *
 * @param freshNanoTime on this process's clock: {@code tick} covers every write saved before it. Null if unknown.
 * @param laggingReplicas replicas that lacked {@code tick}, as one relay knew them
 */
public record ObservedPoint(Tick tick, @Nullable Long freshNanoTime, Set<LaggingReplica> laggingReplicas) {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** The margin is 0.1%, for monotonic clocks that run at different rates. */
    private static final long CLOCK_RATE_MARGIN_DIVISOR = 1_000;

    /** Returns the upper bound on the lag at {@code nanoTime}, or null if none is known. */
    public @Nullable Long findLagMs(long nanoTime) {
        if (freshNanoTime == null) {
            return null;
        }
        long lagNanos = nanoTime - freshNanoTime;
        return Math.ceilDiv(lagNanos + lagNanos / CLOCK_RATE_MARGIN_DIVISOR, NANOS_PER_MILLI);
    }

    public boolean isLagging(String node, ShardId shard) {
        return !laggingReplicas.isEmpty() && laggingReplicas.contains(new LaggingReplica(node, shard));
    }

    /** Combines two observations: a newer tick is at least as fresh as an older one. */
    ObservedPoint mergePoint(ObservedPoint other) {
        boolean otherIsFresher =
                freshNanoTime == null || (other.freshNanoTime != null && other.freshNanoTime > freshNanoTime);
        return new ObservedPoint(
                Tick.selectNewer(tick, other.tick),
                otherIsFresher ? other.freshNanoTime : freshNanoTime,
                other.tick.seqNo() >= tick.seqNo() ? other.laggingReplicas : laggingReplicas);
    }
}
