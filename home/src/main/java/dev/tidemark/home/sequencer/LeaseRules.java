package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;

/** Decides whether the {@link WriteLease} of a request lets an operation change its document, or whether it must wait for a renewal. */
record LeaseRules(long gracePeriodNanos, WriteTimeline timeline, LeaseReservations reservations) {
    /** What an operation needs: a lease that ended less than {@code maxOverdueNanos} ago, and a renewal from {@code awaitedNanos} on. */
    record Requirement(long maxOverdueNanos, long awaitedNanos) {
        boolean isMetBy(PendingRequest request, long nowNanos) {
            WriteLease lease = request.findLease();
            return lease == null
                    || (nowNanos - lease.deadlineNanos() < maxOverdueNanos
                            && awaitedNanos <= request.getConfirmedNanos());
        }
    }

    /** {@code onlyIncrements} is whether the operation keeps the effect of every earlier write. */
    Requirement computeRequirement(Item item, DocumentKey key, boolean onlyIncrements, DocumentState current) {
        PendingRequest request = item.request();
        WriteLease lease = request.findLease();
        WriteOperation operation = item.getOperation();
        WriteCondition condition = operation.condition();
        if (lease == null || (condition != null && condition.ordersWrite())) {
            return new Requirement(gracePeriodNanos, WriteTimeline.NO_ARRIVAL);
        }
        boolean changed = current.seqNo() > lease.seqNo();
        long maxOverdueNanos =
                changed && !request.hasEarlierRecord(item.index(), current.seqNo()) ? 0 : gracePeriodNanos;
        boolean overwrites = current.kind() == DocumentState.Kind.DELETED
                ? operation.type() != WriteOperation.Type.DELETE
                : !onlyIncrements;
        if (!overwrites) {
            return new Requirement(maxOverdueNanos, WriteTimeline.NO_ARRIVAL);
        }
        long overtakingNanos = Math.max(
                changed ? timeline.findOvertakingNanos(request, current) : WriteTimeline.NO_ARRIVAL,
                timeline.findOvertakingNoOpNanos(request, key));
        // The timeline overestimates the arrival of an evicted write, but no later request has passed the reservation.
        return new Requirement(
                maxOverdueNanos, Math.min(overtakingNanos, reservations.getReservationNanos(key, request)));
    }
}
