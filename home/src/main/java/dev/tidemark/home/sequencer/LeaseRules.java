package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;

/** Decides whether the {@link WriteLease} of a request lets an operation change its document, or whether it must wait for a renewal. */
record LeaseRules(long gracePeriodNanos, WriteTimeline timeline) {
    /** {@code onlyIncrements} is whether the operation keeps the effect of every earlier write. */
    boolean permitsWrite(Item item, boolean onlyIncrements, DocumentState current, long nowNanos) {
        WriteLease lease = item.request().findLease();
        if (lease == null) {
            return true;
        }
        long overdueNanos = nowNanos - lease.deadlineNanos();
        if (overdueNanos >= gracePeriodNanos) {
            return false;
        }
        if (current.seqNo() <= lease.seqNo()) {
            return true;
        }
        PendingRequest request = item.request();
        boolean deleted = current.kind() == DocumentState.Kind.DELETED;
        boolean hasOwnRecord = request.hasEarlierRecord(item.index(), current.seqNo());
        // Deletes are counted apart, so that a wait for a counter does not use up the wait for a delete.
        OvertakingWrites overtaking = deleted ? request.getOvertakingDeletes() : request.getOvertakingChanges();
        // Recorded for every operation, whose own record would hide this one from the later operations.
        // A delete also counts if a short pause of the gateway has hidden the request's true arrival.
        // Neither consecutive writes through two gateways nor concurrent writes in the order of one gateway need to
        // wait.
        long laterSeqNo = deleted ? current.seqNo() : timeline.findPossiblyLaterWrite(current.seqNo(), request.getId());
        if (!hasOwnRecord && (deleted || laterSeqNo > request.getPrecedingSeqNo())) {
            overtaking.recordWrite(laterSeqNo);
        }
        WriteOperation operation = item.getOperation();
        WriteCondition condition = operation.condition();
        if (condition != null && condition.ordersWrite()) {
            return true;
        }
        boolean overwrites = deleted ? operation.type() != WriteOperation.Type.DELETE : !onlyIncrements;
        if (overwrites && overtaking.hasWriteAfter(lease.seqNo())) {
            return overtaking.selectAwaitedSeqNo() <= lease.seqNo() && overdueNanos < 0;
        }
        return overdueNanos < 0 || hasOwnRecord;
    }
}
