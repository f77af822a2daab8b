package dev.tidemark.index.replica;

import dev.tidemark.core.StateMachine;
import java.util.Map;
import java.util.Set;

/**
 * The state of a replica that does not serve and was deleted for disk space. Its deletion may be what ends the pressure, so it is
 * restored only once on the same space. After that it is abandoned until more is free. Confined to the event loop.
 */
final class Eviction {
    private static final double REQUIRED_GROWTH_FACTOR = 1.1;

    private sealed interface State {}

    /** {@code unrelatedBytes} became free before the replica's files were deleted, which thus did not occupy them. */
    private record Deleting(boolean abandons, long initialFreeBytes, long unrelatedBytes) implements State {}

    /** Restored when the pressure ends. */
    private record Deleted() implements State {}

    /** Reported as out of space, and restored only with {@link #requiredFreeBytes}. */
    private record Abandoned() implements State {}

    private record Ended() implements State {}

    private static final Map<Class<? extends State>, Set<Class<? extends State>>> TRANSITIONS = Map.of(
            Deleting.class, Set.of(Deleting.class, Deleted.class, Abandoned.class, Ended.class),
            Deleted.class, Set.of(Abandoned.class, Ended.class),
            Abandoned.class, Set.of(Ended.class),
            Ended.class, Set.of(Deleting.class));

    private final StateMachine<State> machine;

    /** Rises with each attempt, also if the file system frees deleted files late. */
    private double requiredFreeBytes;

    Eviction(boolean abandons, long freeBytes) {
        machine = new StateMachine<>(TRANSITIONS, new Deleting(abandons, freeBytes, 0));
    }

    void repeatEviction(long freeBytes) {
        machine.transitionTo(new Deleting(true, freeBytes, 0));
    }

    /** Returns whether the replica stays closed. */
    boolean isActive() {
        return !(machine.getState() instanceof Ended);
    }

    boolean isDeleting() {
        return machine.getState() instanceof Deleting;
    }

    boolean isAbandoned() {
        return machine.getState() instanceof Abandoned;
    }

    /** Takes the free space just before a deletion that was delayed. */
    void beginDeletion(long freeBytes) {
        if (machine.getState() instanceof Deleting deleting) {
            machine.transitionTo(new Deleting(
                    deleting.abandons(),
                    deleting.initialFreeBytes(),
                    Math.max(0, freeBytes - deleting.initialFreeBytes())));
        }
    }

    /** Takes the free space once the replica's files are gone. Later calls have no effect. */
    void recordDeletion(long freeBytes) {
        if (machine.getState() instanceof Deleting deleting) {
            if (deleting.abandons()) {
                requiredFreeBytes = REQUIRED_GROWTH_FACTOR
                        * Math.max(requiredFreeBytes, (double) (freeBytes - deleting.unrelatedBytes()));
            }
            machine.transitionTo(deleting.abandons() ? new Abandoned() : new Deleted());
        }
    }

    void abandonReplica() {
        if (!isAbandoned()) {
            machine.transitionTo(new Abandoned());
        }
    }

    /** Ends the eviction, on a disk without pressure, if another attempt can succeed. Returns whether it did. */
    boolean tryEndEviction(long freeBytes) {
        boolean ends = switch (machine.getState()) {
            case Deleting deleting -> !deleting.abandons();
            case Deleted _ -> true;
            case Abandoned _ -> (double) freeBytes >= requiredFreeBytes;
            case Ended _ -> false;
        };
        if (ends) {
            machine.transitionTo(new Ended());
        }
        return ends;
    }
}
