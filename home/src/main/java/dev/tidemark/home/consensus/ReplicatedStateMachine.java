package dev.tidemark.home.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The state that a {@link ReplicatedLog} replicates.
 *
 * <p>The log serializes all calls, with a happens-before edge between them, except for the methods marked
 * concurrent. An exception from {@link #applyEntry} or a leadership callback goes to the default uncaught exception
 * handler, and no further entry is applied.
 */
public interface ReplicatedStateMachine {
    /**
     * Applies a committed entry. Indexes are consecutive, from the one after {@link #getDurablePosition} at start or
     * after an installed checkpoint. {@code payload} is empty for a barrier or a membership entry, which only advances
     * the position. Blocking slows the log, which is the back pressure.
     */
    void applyEntry(LogPosition position, byte[] payload);

    /**
     * Returns the position through which the state survives a power loss, or {@link LogPosition#NONE}. The log purges
     * entries up to it, and replays the later ones after a restart. Concurrent and non-blocking.
     */
    LogPosition getDurablePosition();

    /** Asks for {@link #getDurablePosition} to advance soon to the last applied entry. Concurrent and non-blocking. */
    void requestFlush();

    /** This node has applied everything that was committed before its start. Concurrent and non-blocking. */
    default void onRecovered() {}

    /** This node leads {@code term}, and every entry of an earlier term has been applied. */
    void onLeadershipGained(long term);

    /** Ends the term of the last {@link #onLeadershipGained}, before any entry of a later term is applied. */
    void onLeadershipLost();

    /**
     * Creates {@code directory}, which does not exist, with immutable files (no subdirectories) that hold the state at
     * or after {@link #getDurablePosition}. It is on the file system of the log, for hard links. Concurrent.
     */
    void createCheckpoint(Path directory);

    /** Verifies every checksum of the copied checkpoint in {@code directory}, and returns its position. Concurrent. */
    LogPosition verifyCheckpoint(Path directory) throws IOException;

    /** Returns the disk space that {@link #clearState} would free. Concurrent. */
    default long getStoredBytes() {
        return 0;
    }

    /**
     * Replaces the whole state, atomically and durably, with the synced copy of another node's checkpoint in {@code
     * directory}, which it may move. Afterwards {@link #getDurablePosition} returns the checkpoint's position.
     */
    void installCheckpoint(Path directory);

    /**
     * Durably discards the whole state, so that {@link #getDurablePosition} returns {@link LogPosition#NONE}. Called
     * before this node joins a running group as a new member.
     */
    void clearState();

    /** Describes the stored data, if any, that contradicts the applied entries. Concurrent and non-blocking. */
    default Optional<String> findHistoryConflict() {
        return Optional.empty();
    }

    /** Returns when the oldest running read or write of the state began, on which a leader depends. Concurrent and non-blocking. */
    default Optional<Long> findOldestOperationNanos() {
        return Optional.empty();
    }

    /** As {@link #findOldestOperationNanos}, for the reads with which a leader resolves writes. */
    default Optional<Long> findOldestReadNanos() {
        return Optional.empty();
    }

    /** Returns the I/O error that keeps the state from storing entries. Concurrent and non-blocking. */
    default Optional<String> findIoError() {
        return Optional.empty();
    }

    /**
     * Returns to the durable state after {@link #findIoError}, or throws {@link java.io.UncheckedIOException} if the
     * error remains. The log then replays from {@link #getDurablePosition}.
     */
    default void reopenState() {}
}
