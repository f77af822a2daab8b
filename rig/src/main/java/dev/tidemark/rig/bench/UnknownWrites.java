package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Write;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The final state of a partition while its writes of unknown outcome may still take effect. Concurrent calls must name
 * different slots.
 */
final class UnknownWrites {
    private static final Duration MIN_QUIET_INTERVAL = Duration.ofSeconds(2);

    private final WriteHistory history;
    private final PartitionState state;
    private final Set<Integer> observedSlots = ConcurrentHashMap.newKeySet();
    private final Set<Integer> deletedSlots = ConcurrentHashMap.newKeySet();

    UnknownWrites(WriteHistory history) {
        this.history = history;
        state = history.createFinalState();
    }

    /** Returns the state that the saved writes and the observations so far give. */
    PartitionState getState() {
        return state;
    }

    boolean isEmpty() {
        return listSlots().length == 0;
    }

    int[] listSlots() {
        return history.listSlotsWithUnknownWrites();
    }

    Expectation getExpectation(int slot) {
        return history.getFinalExpectation(slot);
    }

    /** Returns how long no listing must change before the remaining writes count as not executed. */
    long getQuietNanos() {
        return Math.max(MIN_QUIET_INTERVAL.toNanos(), history.getMaxLatencyNanos());
    }

    /**
     * Records {@code found}, which {@link #getExpectation} allows, unless it cannot follow the previous observation: a
     * change must raise the version or the view count, or be a delete that was sent, and a deleted listing stays deleted.
     */
    boolean tryAdvanceListing(int slot, ListingState found) {
        ListingState previous = state.getListing(slot);
        boolean firstObservation = observedSlots.add(slot);
        if (!firstObservation
                && found.exists()
                && !found.equals(previous)
                && (!found.isNewerThan(previous) || deletedSlots.contains(slot))) {
            return false;
        }
        if (previous.exists()
                && !found.exists()
                && getExpectation(slot).unknownWrites().stream()
                        .noneMatch(write -> write.kind() == Write.Kind.DELETE)) {
            return false;
        }
        if (previous.exists() && !found.exists() && history.areDeletesFinal()) {
            deletedSlots.add(slot);
        }
        state.setListing(slot, found);
        return true;
    }
}
