package dev.tidemark.home.sequencer;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When the recent writes of this term were sequenced, to the millisecond. Confined to the event loop. */
final class WriteTimeline {
    private static final long NANOS_PER_MILLISECOND = 1_000_000;

    /** The position of a lease is usually at most a second old, so older times add nothing to it. */
    private static final int MAX_ENTRY_COUNT = 2_000;

    private final NavigableMap<Long, Long> lastSeqNosByMillisecond = new TreeMap<>();

    void recordWrite(long seqNo, long nanoTime) {
        lastSeqNosByMillisecond.put(Math.floorDiv(nanoTime, NANOS_PER_MILLISECOND), seqNo);
        if (lastSeqNosByMillisecond.size() > MAX_ENTRY_COUNT) {
            lastSeqNosByMillisecond.pollFirstEntry();
        }
    }

    /** Returns a position through which every write was sequenced before {@code nanoTime}, or 0. */
    long findSeqNoBefore(long nanoTime) {
        Map.Entry<Long, Long> entry =
                lastSeqNosByMillisecond.lowerEntry(Math.floorDiv(nanoTime, NANOS_PER_MILLISECOND));
        return entry == null ? 0 : entry.getValue();
    }
}
