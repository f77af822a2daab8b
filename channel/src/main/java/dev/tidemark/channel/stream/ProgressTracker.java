package dev.tidemark.channel.stream;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Tells which members of a group of sources lag: those that have not reached the position that the group's longest log
 * had a short time ago. An idle group has none. Not thread-safe.
 */
public final class ProgressTracker {

    private record Sample(long nanoTime, long headSeqNo) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final ToLongFunction<Subscriber.Source> position;
    private final long maxLagNanos;
    private long requiredSeqNo;

    public ProgressTracker(EventLoop loop, ToLongFunction<Subscriber.Source> position) {
        this(loop, position, LivenessTimeouts.MAX_SOURCE_LAG);
    }

    public ProgressTracker(EventLoop loop, ToLongFunction<Subscriber.Source> position, Duration maxLag) {
        this.position = position;
        maxLagNanos = loop.scaleTimeout(maxLag.toNanos());
    }

    /** Records the heads of the group, and returns the members that do not lag. */
    public List<Subscriber.Source> selectCurrent(List<Subscriber.Source> group, long ownHeadSeqNo, long nowNanos) {
        long headSeqNo = group.stream().mapToLong(position).reduce(ownHeadSeqNo, Math::max);
        samples.addLast(new Sample(nowNanos, headSeqNo));
        while (nowNanos - samples.getFirst().nanoTime() >= maxLagNanos) {
            requiredSeqNo = samples.removeFirst().headSeqNo();
        }
        // The longest log may have left the group.
        requiredSeqNo = Math.min(requiredSeqNo, headSeqNo);
        return group.stream()
                .filter(source -> isCurrent(position.applyAsLong(source)))
                .toList();
    }

    public boolean isCurrent(long headSeqNo) {
        return headSeqNo >= requiredSeqNo;
    }
}
