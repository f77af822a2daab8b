package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a document unchanged during the deferred check of an update, whose result holds for one source only. A request reserves only the
 * document of its first unfinished operation, so it never waits while it has a reservation. Confined to the event loop.
 */
final class DocumentReservations {
    private record Reservation(DocumentKey key, int operationIndex) {}

    private final Map<PendingRequest, Reservation> reservationsByOwner = new HashMap<>();
    private final Set<DocumentKey> reservedKeys = new HashSet<>();

    /** {@code key} must not be {@link #isReservedByOther}. */
    void reserveDocument(DocumentKey key, Item item) {
        reservationsByOwner.put(item.request(), new Reservation(key, item.index()));
        reservedKeys.add(key);
    }

    boolean isReservedByOther(DocumentKey key, PendingRequest request) {
        return !reservedKeys.isEmpty() && reservedKeys.contains(key) && !reservationsByOwner.containsKey(request);
    }

    boolean ownsOtherDocument(@Nullable DocumentKey key, PendingRequest request) {
        Reservation reservation = reservationsByOwner.isEmpty() ? null : reservationsByOwner.get(request);
        return reservation != null && !reservation.key().equals(key);
    }

    boolean isOwner(PendingRequest request) {
        return reservationsByOwner.containsKey(request);
    }

    /** Ends the reservation of {@code item}, and returns whether it had one. */
    boolean releaseDocument(Item item) {
        Reservation reservation = reservationsByOwner.isEmpty() ? null : reservationsByOwner.get(item.request());
        if (reservation == null || reservation.operationIndex() != item.index()) {
            return false;
        }
        reservationsByOwner.remove(item.request());
        return reservedKeys.remove(reservation.key());
    }
}
