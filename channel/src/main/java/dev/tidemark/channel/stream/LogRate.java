package dev.tidemark.channel.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** How fast a published log grows, and where its head was a few seconds ago. Not thread-safe. */
final class LogRate {
    /** Exceeds the time that a region needs to change its parent. */
    private static final int RECENT_SECONDS = 4;

    private record Second(long headSeqNo, long byteCount) {}

    private final Deque<Second> seconds = new ArrayDeque<>(List.of(new Second(0, 0)));
    private long bytesThisSecond;
    private long peakBytesPerSecond;

    void addBytes(long byteCount) {
        bytesThisSecond += byteCount;
    }

    void endSecond(long headSeqNo) {
        peakBytesPerSecond = Math.max(bytesThisSecond, peakBytesPerSecond - peakBytesPerSecond / 10);
        seconds.addLast(new Second(headSeqNo, bytesThisSecond));
        bytesThisSecond = 0;
        if (seconds.size() > RECENT_SECONDS) {
            seconds.removeFirst();
        }
    }

    /** Returns a rate that falls slowly, because writes that flow control has held back return at once. */
    long getPeakBytesPerSecond() {
        return peakBytesPerSecond;
    }

    /** Returns the least rate of the recent seconds, which a burst does not raise. */
    long getSustainedBytesPerSecond() {
        return seconds.stream().mapToLong(Second::byteCount).min().orElseThrow();
    }

    /** Returns whether a relay at {@code seqNo} has kept up until recently, so that its link carries the log's rate. */
    boolean isRecent(long seqNo) {
        return seqNo >= seconds.getFirst().headSeqNo();
    }
}
