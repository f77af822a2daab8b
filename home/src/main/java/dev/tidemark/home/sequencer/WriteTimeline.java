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

    /** Each entry begins a run of consecutive writes of one request. */
    private final NavigableMap<Long, UUID> requestIdsByFirstSeqNo = new TreeMap<>();

    void recordWrite(long seqNo, UUID requestId, long nanoTime) {
        if (!requestId.equals(findRequestId(seqNo))) {
            requestIdsByFirstSeqNo.put(seqNo, requestId);
            if (requestIdsByFirstSeqNo.size() > MAX_ENTRY_COUNT) {
                requestIdsByFirstSeqNo.pollFirstEntry();
            }
        }
        lastSeqNosByMillisecond.put(Math.floorDiv(nanoTime, NANOS_PER_MILLISECOND), seqNo);
        if (lastSeqNosByMillisecond.size() > MAX_ENTRY_COUNT) {
            lastSeqNosByMillisecond.pollFirstEntry();
        }
    }

    /** Returns whether the write at {@code seqNo} is known to belong to a request that the sender of {@code requestId} sent before it. */
    boolean isFromEarlierRequest(long seqNo, UUID requestId) {
        UUID writerId = findRequestId(seqNo);
        return writerId != null
                && writerId.getMostSignificantBits() == requestId.getMostSignificantBits()
                && writerId.getLeastSignificantBits() < requestId.getLeastSignificantBits();
    }

    private @Nullable UUID findRequestId(long seqNo) {
        Map.Entry<Long, UUID> entry = requestIdsByFirstSeqNo.floorEntry(seqNo);
        return entry == null ? null : entry.getValue();
    }

    /** Returns a position through which every write was sequenced before {@code nanoTime}, or 0. */
    long findSeqNoBefore(long nanoTime) {
        Map.Entry<Long, Long> entry =
                lastSeqNosByMillisecond.lowerEntry(Math.floorDiv(nanoTime, NANOS_PER_MILLISECOND));
        return entry == null ? 0 : entry.getValue();
    }
}
