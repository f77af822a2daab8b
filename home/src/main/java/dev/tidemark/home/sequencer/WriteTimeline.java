package dev.tidemark.home.sequencer;

import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteLease;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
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

    private static final int MAX_NO_OP_COUNT = 16_384;
    private static final UUID NO_REQUEST_ID = new UUID(0, 0);

    private final NavigableMap<Long, Run> runsByFirstSeqNo = new TreeMap<>();

    /** A no-op has no position. A hash bounds the memory, and a collision only causes a wait. */
    private final SequencedMap<Integer, Run> noOpsByKeyHash = new LinkedHashMap<>();

    private Run evictedRuns = new Run(NO_REQUEST_ID, NO_ARRIVAL, NO_ARRIVAL);
    private Run evictedNoOps = evictedRuns;

    /**
     * Consecutive writes of one request. Each hides the earlier writes to its document, so the times include those.
     *
     * @param latestArrivalNanos the latest arrival of any request that has written the document
     * @param overtakingNanos the same, but only of those that may have been sent after {@code requestId}
     */
    private record Run(UUID requestId, long latestArrivalNanos, long overtakingNanos) {
        /** Neither consecutive writes through two gateways nor concurrent writes in the order of one gateway overtake {@code request}. */
        long computeOvertakingNanos(PendingRequest request) {
            UUID otherId = request.getId();
            if (requestId.equals(otherId)) {
                return overtakingNanos;
            }
            WriteLease lease = request.findLease();
            boolean sentEarlier = (lease == null || !lease.hasNoDuration())
                    && requestId.getMostSignificantBits() == otherId.getMostSignificantBits()
                    && requestId.getLeastSignificantBits() < otherId.getLeastSignificantBits();
            long arrivalNanos = sentEarlier ? overtakingNanos : latestArrivalNanos;
            return arrivalNanos > request.getStartNanos() ? arrivalNanos : NO_ARRIVAL;
        }

        Run createSuccessor(PendingRequest request, long successorOvertakingNanos) {
            return new Run(
                    request.getId(), Math.max(request.getArrivalNanos(), latestArrivalNanos), successorOvertakingNanos);
        }

        Run createUpperBound(Run other) {
            long arrivalNanos = Math.max(latestArrivalNanos, other.latestArrivalNanos);
            return new Run(NO_REQUEST_ID, arrivalNanos, arrivalNanos);
        }
    }

    /** Records the write of {@code request} at {@code seqNo}, which replaces {@code previous}. */
    void recordWrite(long seqNo, PendingRequest request, DocumentState previous) {
        Run run = findRun(previous.seqNo()).createSuccessor(request, findOvertakingNanos(request, previous));
        if (!run.equals(findRun(seqNo))) {
            runsByFirstSeqNo.put(seqNo, run);
            if (runsByFirstSeqNo.size() > MAX_ENTRY_COUNT) {
                evictedRuns = evictedRuns.createUpperBound(Objects.requireNonNull(runsByFirstSeqNo.pollFirstEntry())
                        .getValue());
            }
        }
    }

    /** Records an update that is confirmed without a record, because its document already has its content. */
    void recordNoOp(DocumentKey key, PendingRequest request) {
        Run previous = noOpsByKeyHash.getOrDefault(key.hashCode(), evictedNoOps);
        noOpsByKeyHash.putLast(
                key.hashCode(), previous.createSuccessor(request, previous.computeOvertakingNanos(request)));
        if (noOpsByKeyHash.size() > MAX_NO_OP_COUNT) {
            evictedNoOps = evictedNoOps.createUpperBound(
                    Objects.requireNonNull(noOpsByKeyHash.pollFirstEntry()).getValue());
        }
    }

    /** Returns the latest arrival of a request that has contributed to {@code current} and may have been sent after {@code request}, or {@link #NO_ARRIVAL}. */
    long findOvertakingNanos(PendingRequest request, DocumentState current) {
        Run run = findRun(current.seqNo());
        WriteLease lease = request.findLease();
        // A delete also counts if a short pause of the gateway has hidden the request's true start.
        boolean unknownDelete = current.kind() == DocumentState.Kind.DELETED
                && lease != null
                && current.seqNo() > lease.seqNo()
                && !run.requestId().equals(request.getId());
        return unknownDelete ? run.latestArrivalNanos() : run.computeOvertakingNanos(request);
    }

    /** As {@link #findOvertakingNanos}, for the no-ops on the document of {@code key}. */
    long findOvertakingNoOpNanos(PendingRequest request, DocumentKey key) {
        return noOpsByKeyHash.getOrDefault(key.hashCode(), evictedNoOps).computeOvertakingNanos(request);
    }

    private Run findRun(long seqNo) {
        Map.Entry<Long, Run> entry = runsByFirstSeqNo.floorEntry(seqNo);
        return entry == null ? evictedRuns : entry.getValue();
    }
}
