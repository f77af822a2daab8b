package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;

/** Decides whether the {@link WriteLease} of a request lets an operation change its document, or whether it must wait for a renewal. */
record LeaseRules(long gracePeriodNanos) {
    boolean permitsWrite(Item item, DocumentState current, long nowNanos) {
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
        // Recorded for a delete too, whose own tombstone would hide this one from the later operations.
        if (deleted && !request.hasEarlierRecord(item.index(), current.seqNo())) {
            request.recordOvertakingDelete(current.seqNo());
        }
        WriteOperation operation = item.getOperation();
        if (isOrderedByCondition(operation)) {
            return true;
        }
        // Waiting for each later write, or for each of many deletes, would starve the request.
        boolean recreates = deleted && operation.type() != WriteOperation.Type.DELETE;
        if (recreates && request.getLastOvertakingDeleteSeqNo() > lease.seqNo()) {
            return request.selectAwaitedDelete() <= lease.seqNo() && overdueNanos < 0;
        }
        return overdueNanos < 0 || request.hasEarlierRecord(item.index(), current.seqNo());
    }

    private static boolean isOrderedByCondition(WriteOperation operation) {
        WriteCondition condition = operation.condition();
        return condition != null
                && (condition.version() != null || condition.ifSeqNo() != null || condition.ifMaxSeqNo() != null);
    }
}
