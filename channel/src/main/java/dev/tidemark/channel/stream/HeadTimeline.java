package dev.tidemark.channel.stream;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When the head of a log reached its recent positions. Not thread-safe. */
final class HeadTimeline {
    private static final long RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

    private final NavigableMap<Long, Long> nanosBySeqNo = new TreeMap<>();

    void addSample(long headSeqNo, long nowNanos) {
        if (nanosBySeqNo.putIfAbsent(headSeqNo, nowNanos) == null) {
            while (nowNanos - nanosBySeqNo.firstEntry().getValue() > RETENTION_NANOS) {
                nanosBySeqNo.pollFirstEntry();
            }
        }
    }

    /** Returns the time since the first retained sample beyond {@code seqNo}, or 0 without one. */
    long getLagNanos(long seqNo, long nowNanos) {
        Map.Entry<Long, Long> next = nanosBySeqNo.higherEntry(seqNo);
        return next == null ? 0 : Math.max(0, nowNanos - next.getValue());
    }
}
