package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.LogPosition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Waits for the sync of an entry whose append Ratis has completed. After a truncation, Ratis completes the appends up to
 * the former end of the log without a sync. Its flush index is correct, but has no listener.
 */
final class LogSync {
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS);

    private LogSync() {}

    /**
     * Completes with true once the entry at {@code position} is synced, or with false if a later leader has replaced it.
     * Fails once {@code log} is closed.
     */
    static CompletableFuture<Boolean> awaitSynced(RaftLog log, LogPosition position) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        pollFlushIndex(log, TermIndex.valueOf(position.term(), position.index()), result);
        return result;
    }

    private static void pollFlushIndex(RaftLog log, TermIndex entry, CompletableFuture<Boolean> result) {
        try {
            boolean flushed = log.getFlushIndex() >= entry.getIndex();
            boolean present = log.contains(entry);
            if (flushed || !present) {
                result.complete(present);
            } else {
                POLL_EXECUTOR.execute(() -> pollFlushIndex(log, entry, result));
            }
        } catch (IllegalStateException | IllegalArgumentException e) {
            result.completeExceptionally(e);
        }
    }
}
