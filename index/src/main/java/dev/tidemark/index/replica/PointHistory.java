package dev.tidemark.index.replica;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;

/** The recent values of the published point. Confined to the event loop. */
final class PointHistory {
    /**
     * A read that took a point has this long to reach the replicas after the point has moved on. A gateway retries for
     * as long, so a shorter period would let a slow gateway miss on every attempt.
     */
    private static final Duration READ_GRACE_PERIOD = Duration.ofSeconds(2);

    private record ReplacedPoint(long seqNo, long replacedNanos) {}

    private final EventLoop loop;
    private final ArrayDeque<ReplacedPoint> replacedPoints = new ArrayDeque<>();
    private long pointSeqNo = -1;
    private long changedNanos;

    PointHistory(EventLoop loop) {
        this.loop = loop;
    }

    void observePoint(long seqNo) {
        long now = loop.getNanoTime();
        if (seqNo != pointSeqNo) {
            replacedPoints.add(new ReplacedPoint(pointSeqNo, now));
            pointSeqNo = seqNo;
            changedNanos = now;
        }
        replacedPoints.removeIf(replaced -> now - replaced.replacedNanos() > READ_GRACE_PERIOD.toNanos());
    }

    /** Returns the oldest point that a read in flight may use. */
    long getRecentSeqNo() {
        return replacedPoints.isEmpty() ? pointSeqNo : replacedPoints.element().seqNo();
    }

    boolean isUnchangedFor(Duration duration) {
        return loop.getNanoTime() - changedNanos >= duration.toNanos();
    }
}
