package dev.tidemark.home.sequencer;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** When the recent writes of this term were sequenced, to the millisecond, and by which requests. Confined to the event loop. */
final class WriteTimeline {
    private static final long NANOS_PER_MILLISECOND = 1_000_000;

    /** The position of a lease is usually at most a second old, so older times add nothing to it. */
    private static final int MAX_ENTRY_COUNT = 2_000;

    private final NavigableMap<Long, Long> lastSeqNosByMillisecond = new TreeMap<>();

    private final NavigableMap<Long, Run> runsByFirstSeqNo = new TreeMap<>();

    /** Consecutive writes of one request, which may hide the write at {@code overtakingSeqNo} that had overtaken it. */
    private record Run(UUID requestId, long overtakingSeqNo) {}

    void recordWrite(long seqNo, PendingRequest request, long nanoTime) {
        Run run = new Run(
                request.getId(),
                Math.max(
                        request.getOvertakingChanges().getLastSeqNo(),
                        request.getOvertakingDeletes().getLastSeqNo()));
        if (!run.equals(findRun(seqNo))) {
            runsByFirstSeqNo.put(seqNo, run);
            if (runsByFirstSeqNo.size() > MAX_ENTRY_COUNT) {
                runsByFirstSeqNo.pollFirstEntry();
            }
        }
        lastSeqNosByMillisecond.put(Math.floorDiv(nanoTime, NANOS_PER_MILLISECOND), seqNo);
        if (lastSeqNosByMillisecond.size() > MAX_ENTRY_COUNT) {
            lastSeqNosByMillisecond.pollFirstEntry();
        }
    }

    /**
     * Returns {@code seqNo}, unless its write belongs to a request that the sender of {@code requestId} sent earlier. Then returns the
     * position of the write that had overtaken that request, or 0.
     */
    long findPossiblyLaterWrite(long seqNo, UUID requestId) {
        Run run = findRun(seqNo);
        if (run == null
                || run.requestId().getMostSignificantBits() != requestId.getMostSignificantBits()
                || run.requestId().getLeastSignificantBits() >= requestId.getLeastSignificantBits()) {
            return seqNo;
        }
        return run.overtakingSeqNo();
    }

    private @Nullable Run findRun(long seqNo) {
        Map.Entry<Long, Run> entry = runsByFirstSeqNo.floorEntry(seqNo);
        return entry == null ? null : entry.getValue();
    }

    /** Returns a position through which every write was sequenced before {@code nanoTime}, or 0. */
    long findSeqNoBefore(long nanoTime) {
        Map.Entry<Long, Long> entry =
                lastSeqNosByMillisecond.lowerEntry(Math.floorDiv(nanoTime, NANOS_PER_MILLISECOND));
        return entry == null ? 0 : entry.getValue();
    }
}
