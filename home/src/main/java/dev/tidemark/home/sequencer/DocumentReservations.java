package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a document unchanged during the deferred check of an update, whose result holds for one source only. A request reserves only the
 * document of its first unfinished operation, so it never waits while it has a reservation. Confined to the event loop.
 */
final class DocumentReservations {
    private record Reservation(DocumentKey key, int operationIndex) {}

    private final Map<PendingRequest, Reservation> reservationsByOwner = new HashMap<>();
    private final Map<DocumentKey, Set<PendingRequest>> waitersByKey = new HashMap<>();

    /** {@code key} must not be {@link #isReservedByOther}. */
    void reserveDocument(DocumentKey key, Item item) {
        reservationsByOwner.put(item.request(), new Reservation(key, item.index()));
        waitersByKey.putIfAbsent(key, new LinkedHashSet<>());
    }

    boolean isReservedByOther(DocumentKey key, PendingRequest request) {
        return !waitersByKey.isEmpty() && waitersByKey.containsKey(key) && !reservationsByOwner.containsKey(request);
    }

    boolean ownsOtherDocument(@Nullable DocumentKey key, PendingRequest request) {
        Reservation reservation = reservationsByOwner.isEmpty() ? null : reservationsByOwner.get(request);
        return reservation != null && !reservation.key().equals(key);
    }

    void addWaiter(DocumentKey key, PendingRequest request) {
        Objects.requireNonNull(waitersByKey.get(key)).add(request);
    }

    boolean isWaiting(DocumentKey key, PendingRequest request) {
        return waitersByKey.getOrDefault(key, Set.of()).contains(request);
    }

    void removeWaiter(DocumentKey key, PendingRequest request) {
        Objects.requireNonNull(waitersByKey.get(key)).remove(request);
    }

    boolean isOwner(PendingRequest request) {
        return reservationsByOwner.containsKey(request);
    }

    /** Ends any reservation of {@code item}, and returns the requests that have waited for it, in order. */
    List<PendingRequest> releaseDocument(Item item) {
        Reservation reservation = reservationsByOwner.isEmpty() ? null : reservationsByOwner.get(item.request());
        if (reservation == null || reservation.operationIndex() != item.index()) {
            return List.of();
        }
        reservationsByOwner.remove(item.request());
        return List.copyOf(Objects.requireNonNull(waitersByKey.remove(reservation.key())));
    }
}
