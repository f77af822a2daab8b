package dev.tidemark.home.sequencer;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.sequencer.LeaseRules.Requirement;
import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.write.WriteSchema;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides which writes wait for a renewal of their lease or for the reservation of another request, and until when. Confined to the event loop. */
final class LeaseCoordinator {
    private final EventLoop loop;
    private final WriteTimeline timeline = new WriteTimeline();
    private final LeaseReservations reservations = new LeaseReservations();
    private final LeaseRules rules;
    private final RenewalDemands demands;
    private final Timer waitLatency;

    LeaseCoordinator(LeaderTerm term) {
        loop = term.loop();
        rules = new LeaseRules(loop.scaleTimeout(WriteLease.GRACE_PERIOD.toNanos()), timeline, reservations);
        demands = new RenewalDemands(loop);
        waitLatency = term.createStageTimer("lease");
    }

    /** See {@link RenewalDemands#awaitDemand}. */
    CompletableFuture<List<Long>> awaitDemand(long senderId) {
        return demands.awaitDemand(senderId);
    }

    void stopDemands() {
        demands.failPolls();
    }

    boolean isReservedByOther(DocumentKey key, PendingRequest request, long nowNanos) {
        return reservations.blocksWrite(key, request, nowNanos);
    }

    boolean hasReservation(PendingRequest request) {
        return reservations.isOwner(request);
    }

    /** Returns null if {@code item} may change its document now. */
    @Nullable
    Requirement findUnmetRequirement(
            Item item, DocumentKey key, boolean onlyIncrements, DocumentState current, long nowNanos) {
        Requirement requirement = rules.computeRequirement(item, key, onlyIncrements, current);
        return requirement.isMetBy(item.request(), nowNanos) ? null : requirement;
    }

    /** Returns the condition that ends the wait. The requests that wait together may overtake each other, so each is renewed meanwhile. */
    BooleanSupplier startReservationWait(DocumentKey key, PendingRequest request) {
        startWait(request);
        return () -> !reservations.blocksWrite(key, request, loop.getNanoTime());
    }

    /**
     * Returns the condition that ends the wait. {@code operations} are those from {@code item} on. The first wait reserves none of their
     * documents, so a gateway that renews no lease delays no other request.
     */
    BooleanSupplier startRenewalWait(
            Item item, List<WriteOperation> operations, Requirement requirement, WriteSchema schema) {
        PendingRequest request = item.request();
        long nowNanos = loop.getNanoTime();
        boolean reserves = request.recordRenewalWait() && requirement.awaitedNanos() > request.getConfirmedNanos();
        if (reserves) {
            reservations.reserveDocuments(item, operations, schema, nowNanos);
        }
        // A renewal from after the reservation suffices for all of the operations.
        Requirement awaited = reserves ? new Requirement(requirement.maxOverdueNanos(), nowNanos) : requirement;
        startWait(request);
        return () -> awaited.isMetBy(request, loop.getNanoTime());
    }

    private void startWait(PendingRequest request) {
        request.startLeaseWait(loop.getNanoTime());
        if (request.findLease() != null) {
            demands.addDemand(request);
        }
    }

    /** Does nothing if {@code request} has waited for another reason. */
    void endWait(PendingRequest request) {
        request.endLeaseWait(loop.getNanoTime());
        demands.removeDemand(request);
    }

    /** Records the write of {@code request} at {@code seqNo}, which replaces {@code previous}. */
    void recordWrite(long seqNo, PendingRequest request, DocumentState previous) {
        timeline.recordWrite(seqNo, request, previous);
    }

    void recordNoOp(DocumentKey key, PendingRequest request) {
        timeline.recordNoOp(key, request);
    }

    /** Must follow the last operation of {@code request}. Returns whether that ends a reservation. */
    boolean finishRequest(PendingRequest request) {
        if (request.getLeaseWaitNanos() > 0) {
            waitLatency.record(request.getLeaseWaitNanos(), TimeUnit.NANOSECONDS);
        }
        return reservations.releaseDocuments(request);
    }
}
