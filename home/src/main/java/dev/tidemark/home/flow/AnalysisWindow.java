package dev.tidemark.home.flow;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the steps of analysis in the expensive records that some region has yet to apply. A rate cannot do that: one
 * such record may occupy its shard for seconds, however many shards share the other writes. Times are in seconds. Not
 * thread-safe.
 */
final class AnalysisWindow {
    /** At most 0.4 s of one core. The last admitted record may exceed it. */
    private static final long MAX_STEP_COUNT = 50_000_000;

    /** A record counts for at most this long, so that a stalled region does not block such records. */
    private static final double TIMEOUT_SECONDS = 5;

    private record Entry(long seqNo, long stepCount, double time) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long totalStepCount;

    void addRecord(long seqNo, long stepCount, double time) {
        entries.addLast(new Entry(seqNo, stepCount, time));
        totalStepCount += stepCount;
    }

    /** Removes the records through {@code appliedSeqNo}, and those that have timed out at {@code time}. */
    void releaseRecords(long appliedSeqNo, double time) {
        while (!entries.isEmpty()
                && (entries.getFirst().seqNo() <= appliedSeqNo
                        || time - entries.getFirst().time() > TIMEOUT_SECONDS)) {
            totalStepCount -= entries.removeFirst().stepCount();
        }
    }

    boolean isFull() {
        return totalStepCount >= MAX_STEP_COUNT;
    }
}
