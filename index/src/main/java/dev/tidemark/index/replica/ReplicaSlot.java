package dev.tidemark.index.replica;

import dev.tidemark.core.StateMachine;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A shard that has files on this node, or is about to. Its {@link Target} changes at once, and its {@link FileState} follows
 * asynchronously. Confined to the event loop.
 */
final class ReplicaSlot {
    private static final Duration MIN_REOPEN_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_REOPEN_DELAY = Duration.ofSeconds(16);

    /** What the node intends for the files. At {@code withdrawnNanos}, it closed the replica and stopped reporting it. */
    sealed interface Target {}

    /** The files are kept. The region last needed them at {@code neededNanos}. */
    record Retained(long neededNanos) implements Target {}

    /**
     * @param catalogSeqNo the first catalog that this process saw without a use for the shard
     * @param nextAttemptNanos the earliest time for a deletion
     */
    record Obsolete(long withdrawnNanos, long catalogSeqNo, long nextAttemptNanos) implements Target {}

    /** The files are deleted for disk space once no cutover can be under way for them. */
    record Evicted(long withdrawnNanos) implements Target {}

    /** The files are deleted even if the region needs the shard, which then gets a new slot. */
    record Discarded(CompletableFuture<Void> deleted) implements Target {}

    private static final Map<Class<? extends Target>, Set<Class<? extends Target>>> TARGET_TRANSITIONS = Map.of(
            Retained.class, Set.of(Retained.class, Obsolete.class, Evicted.class, Discarded.class),
            Obsolete.class, Set.of(Retained.class, Obsolete.class, Discarded.class),
            Evicted.class, Set.of(Retained.class, Obsolete.class, Discarded.class),
            Discarded.class, Set.of());

    private sealed interface FileState {}

    private record Closed() implements FileState {}

    private record Open() implements FileState {}

    private record Closing(CompletableFuture<Void> released) implements FileState {}

    private record Deleting(CompletableFuture<Void> released) implements FileState {}

    private static final Map<Class<? extends FileState>, Set<Class<? extends FileState>>> FILE_TRANSITIONS = Map.of(
            Closed.class, Set.of(Open.class, Deleting.class),
            Open.class, Set.of(Closing.class),
            Closing.class, Set.of(Closed.class),
            Deleting.class, Set.of(Closed.class));

    private final StateMachine<Target> target;
    private final StateMachine<FileState> files = new StateMachine<>(FILE_TRANSITIONS, new Closed());

    /** The time of the latest failure, or of the slot's creation. */
    private long failedNanos;

    private long reopenDelayNanos;

    ReplicaSlot(long nowNanos) {
        target = new StateMachine<>(TARGET_TRANSITIONS, new Retained(nowNanos));
        failedNanos = nowNanos;
    }

    Target getTarget() {
        return target.getState();
    }

    void setTarget(Target next) {
        target.transitionTo(next);
    }

    /** Returns a future that completes once the files are gone. */
    CompletableFuture<Void> discardFiles() {
        if (getTarget() instanceof Discarded(CompletableFuture<Void> deleted)) {
            return deleted;
        }
        Discarded discarded = new Discarded(new CompletableFuture<>());
        setTarget(discarded);
        return discarded.deleted();
    }

    boolean isClosed() {
        return files.getState() instanceof Closed;
    }

    void markOpen() {
        files.transitionTo(new Open());
    }

    void markClosing() {
        files.transitionTo(new Closing(new CompletableFuture<>()));
    }

    void markDeleting() {
        files.transitionTo(new Deleting(new CompletableFuture<>()));
    }

    void markClosed() {
        CompletableFuture<Void> released = awaitRelease();
        files.transitionTo(new Closed());
        released.complete(null);
    }

    /** Returns a future that completes once no close and no deletion is running. */
    CompletableFuture<Void> awaitRelease() {
        return switch (files.getState()) {
            case Closing closing -> closing.released();
            case Deleting deleting -> deleting.released();
            case Closed _, Open _ -> CompletableFuture.completedFuture(null);
        };
    }

    void recordFailure(long nowNanos) {
        boolean failsRepeatedly = nowNanos - failedNanos < 2 * MAX_REOPEN_DELAY.toNanos();
        reopenDelayNanos = Math.clamp(
                failsRepeatedly ? 2 * reopenDelayNanos : 0, MIN_REOPEN_DELAY.toNanos(), MAX_REOPEN_DELAY.toNanos());
        failedNanos = nowNanos;
    }

    boolean hasFailed() {
        return reopenDelayNanos > 0;
    }

    boolean mayOpenReplica(long nowNanos) {
        return isClosed() && nowNanos - failedNanos >= reopenDelayNanos;
    }

    /** Returns whether the latest failure, or else the slot's creation, is more than {@code timeout} ago. */
    boolean hasWaitedFor(Duration timeout, long nowNanos) {
        return nowNanos - failedNanos > timeout.toNanos();
    }
}
