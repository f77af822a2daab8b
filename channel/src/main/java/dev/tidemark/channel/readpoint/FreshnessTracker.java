package dev.tidemark.channel.readpoint;

import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the lag of a tick without comparing clocks (I6). A probe sent at time t and answered with position p shows
 * that every write saved before t is at or before p. Confined to the loop.
 */
final class FreshnessTracker {
    private static final int MAX_SAMPLE_COUNT = 4_096;

    private final EventLoop loop;
    private final NavigableMap<Long, Long> probeTimesBySeqNo = new TreeMap<>();

    FreshnessTracker(EventLoop loop) {
        this.loop = loop;
    }

    void addSample(long probeNanoTime, long commitSeqNo) {
        probeTimesBySeqNo.merge(commitSeqNo, probeNanoTime, Math::max);
        if (probeTimesBySeqNo.size() > MAX_SAMPLE_COUNT) {
            // The point is stalled. Dropping every second sample only loosens the bounds.
            int[] index = {0};
            probeTimesBySeqNo.keySet().removeIf(_ -> index[0]++ % 2 == 1);
        }
    }

    /** Returns the age of the newest probe that {@code tick} covers, or null if it covers none. */
    @Nullable
    Long findLagNanos(Tick tick) {
        return findLagNanos(tick.seqNo());
    }

    @Nullable
    Long findLagNanos(long seqNo) {
        Map.Entry<Long, Long> sample = probeTimesBySeqNo.floorEntry(seqNo);
        return sample == null ? null : loop.getNanoTime() - sample.getValue();
    }

    void discardSamplesBefore(Tick tick) {
        Long newestCovered = probeTimesBySeqNo.floorKey(tick.seqNo());
        if (newestCovered != null) {
            probeTimesBySeqNo.headMap(newestCovered).clear();
        }
    }
}
