package dev.tidemark.home.sequencer;

import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteLease;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * When the requests of the recent writes of this term arrived. A client sends a write before it arrives, so a lease from after the arrival
 * proves that the write did not follow the abandonment of the lease's request. Confined to the event loop.
 */
final class WriteTimeline {
    static final long NO_ARRIVAL = Long.MIN_VALUE;

    /** The position of a lease is usually at most a second old, so older writes add nothing to it. */
    private static final int MAX_ENTRY_COUNT = 2_000;

    private final NavigableMap<Long, Run> runsByFirstSeqNo = new TreeMap<>();

    /** An upper bound for the writes that precede every run. */
    private Run evictedRun = new Run(new UUID(0, 0), NO_ARRIVAL, NO_ARRIVAL);

    /**
     * Consecutive writes of one request. Each hides the earlier writes to its document, so the times include those.
     *
     * @param latestArrivalNanos the latest arrival of any request that has written the document
     * @param overtakingNanos the same, but only of those that may have been sent after {@code requestId}
     */
    private record Run(UUID requestId, long latestArrivalNanos, long overtakingNanos) {}

    /** Records the write of {@code request} at {@code seqNo}, which replaces {@code previous}. */
    void recordWrite(long seqNo, PendingRequest request, DocumentState previous) {
        Run run = new Run(
                request.getId(),
                Math.max(request.getArrivalNanos(), findRun(previous.seqNo()).latestArrivalNanos()),
                findOvertakingNanos(request, previous));
        if (!run.equals(findRun(seqNo))) {
            runsByFirstSeqNo.put(seqNo, run);
            if (runsByFirstSeqNo.size() > MAX_ENTRY_COUNT) {
                evictRun(Objects.requireNonNull(runsByFirstSeqNo.pollFirstEntry()).getValue());
            }
        }
    }

    private void evictRun(Run run) {
        long arrivalNanos = Math.max(evictedRun.latestArrivalNanos(), run.latestArrivalNanos());
        evictedRun = new Run(evictedRun.requestId(), arrivalNanos, arrivalNanos);
    }

    /**
     * Returns the latest arrival of a request that has contributed to {@code current} and may have been sent after {@code request}, or
     * {@link #NO_ARRIVAL}. So neither consecutive writes through two gateways nor concurrent writes in the order of one gateway count.
     */
    long findOvertakingNanos(PendingRequest request, DocumentState current) {
        Run run = findRun(current.seqNo());
        UUID requestId = request.getId();
        if (run.requestId().equals(requestId)) {
            return run.overtakingNanos();
        }
        WriteLease lease = request.findLease();
        // A delete also counts if a short pause of the gateway has hidden the request's true start.
        if (current.kind() == DocumentState.Kind.DELETED && lease != null && current.seqNo() > lease.seqNo()) {
            return run.latestArrivalNanos();
        }
        boolean sentEarlier = run.requestId().getMostSignificantBits() == requestId.getMostSignificantBits()
                && run.requestId().getLeastSignificantBits() < requestId.getLeastSignificantBits();
        long arrivalNanos = sentEarlier ? run.overtakingNanos() : run.latestArrivalNanos();
        return arrivalNanos > request.getStartNanos() ? arrivalNanos : NO_ARRIVAL;
    }

    private Run findRun(long seqNo) {
        Map.Entry<Long, Run> entry = runsByFirstSeqNo.floorEntry(seqNo);
        return entry == null ? evictedRun : entry.getValue();
    }
}
