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
        WriteOperation operation = item.getOperation();
        if (current.seqNo() <= lease.seqNo()
                || isOrderedByCondition(operation)
                || item.request().hasEarlierRecord(item.index(), current.seqNo())) {
            return true;
        }
        // Waiting for each later write, or for each of many deletes, would starve the request.
        boolean recreates =
                current.kind() == DocumentState.Kind.DELETED && operation.type() != WriteOperation.Type.DELETE;
        return (!recreates || item.request().recordOvertakingDelete(current.seqNo()) <= lease.seqNo())
                && overdueNanos < 0;
    }

    private static boolean isOrderedByCondition(WriteOperation operation) {
        WriteCondition condition = operation.condition();
        return condition != null
                && (condition.version() != null || condition.ifSeqNo() != null || condition.ifMaxSeqNo() != null);
    }
}
