package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.write.WriteSchema;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps later requests off the documents of a request that waits for a renewal of its lease. Every renewal is a round trip old, so a
 * document that changes once per round trip would otherwise starve that request.
 *
 * <p>A reservation blocks only the requests that arrive after it. So the waits form no cycle, and those of one request end at most {@link
 * #MAX_DURATION} after its arrival. Confined to the event loop.
 */
final class LeaseReservations {
    private static final Duration MAX_DURATION = Duration.ofSeconds(2);

    /** A renewal takes about the duration of a lease. This much longer, the owner can execute its operations. */
    private static final Duration EXECUTION_DURATION = Duration.ofMillis(200);

    /** {@code lastIndexesByKey} has the index of the owner's last operation on each document. */
    private record Reservation(
            PendingRequest owner, long startNanos, long endNanos, Map<DocumentKey, Integer> lastIndexesByKey) {
        boolean coversDocument(DocumentKey key) {
            Integer lastIndex = lastIndexesByKey.get(key);
            return lastIndex != null && !owner.hasResult(lastIndex);
        }

        boolean hasEnded(long nowNanos) {
            return nowNanos >= endNanos
                    || nowNanos >= Objects.requireNonNull(owner.findLease()).deadlineNanos();
        }
    }

    private final Map<PendingRequest, Reservation> reservationsByOwner = new LinkedHashMap<>();

    /** Reserves the documents of {@code operations}, which are those of a request with a lease from {@code item} on. */
    void reserveDocuments(Item item, List<WriteOperation> operations, WriteSchema schema, long nowNanos) {
        Map<DocumentKey, Integer> lastIndexesByKey = new HashMap<>();
        for (int offset = 0; offset < operations.size(); offset++) {
            WriteOperation operation = operations.get(offset);
            try {
                lastIndexesByKey.put(
                        new DocumentKey(schema.getIndexId(operation.indexName()), operation.id()),
                        item.index() + offset);
            } catch (ApiException _) {
                // The index does not exist, which parsing reports in the operation's result.
            }
        }
        WriteLease lease = Objects.requireNonNull(item.request().findLease());
        long durationNanos = Math.min(
                MAX_DURATION.toNanos(), lease.deadlineNanos() - lease.startNanos() + EXECUTION_DURATION.toNanos());
        reservationsByOwner.put(
                item.request(), new Reservation(item.request(), nowNanos, nowNanos + durationNanos, lastIndexesByKey));
    }

    /** Returns whether {@code request} had a reservation. */
    boolean releaseDocuments(PendingRequest request) {
        return reservationsByOwner.remove(request) != null;
    }

    boolean isOwner(PendingRequest request) {
        return reservationsByOwner.containsKey(request);
    }

    boolean blocksWrite(DocumentKey key, PendingRequest request, long nowNanos) {
        if (reservationsByOwner.isEmpty()) {
            return false;
        }
        // A renewal must not revive a reservation that a write has passed.
        reservationsByOwner.values().removeIf(reservation -> reservation.hasEnded(nowNanos));
        return reservationsByOwner.values().stream()
                .anyMatch(reservation ->
                        request.getArrivalNanos() > reservation.startNanos() && reservation.coversDocument(key));
    }

    /** Returns since when {@code request} has reserved the document of {@code key}, or {@link Long#MAX_VALUE}. */
    long getReservationNanos(DocumentKey key, PendingRequest request) {
        Reservation reservation = reservationsByOwner.get(request);
        return reservation != null && reservation.coversDocument(key) ? reservation.startNanos() : Long.MAX_VALUE;
    }
}
