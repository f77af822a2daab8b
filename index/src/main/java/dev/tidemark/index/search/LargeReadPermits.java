package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/** The permits of a node's large reads, granted in order of arrival. A read can wait without a thread. Thread-safe. */
@SuppressWarnings("UndefinedEquals") // A permit is identified by its future.
final class LargeReadPermits {
    /** The searches of one {@code _msearch}. */
    static final int MAX_WAITING_COUNT = 256;

    private final SequencedSet<CompletableFuture<Void>> waitingPermits = new LinkedHashSet<>();
    private long freeCount;

    LargeReadPermits(long permitCount) {
        freeCount = permitCount;
    }

    /** Returns a future that completes when the permit is granted, and must be released either way. Throws status 429. */
    synchronized CompletableFuture<Void> requestPermit() {
        CompletableFuture<Void> permit = new CompletableFuture<>();
        if (freeCount > 0) {
            freeCount--;
            permit.complete(null);
        } else if (waitingPermits.size() < MAX_WAITING_COUNT) {
            waitingPermits.add(permit);
        } else {
            throw ApiException.rejected(
                    MAX_WAITING_COUNT + " large reads already wait for the memory of an index node");
        }
        return permit;
    }

    void releasePermit(CompletableFuture<Void> permit) {
        CompletableFuture<Void> next;
        synchronized (this) {
            if (waitingPermits.remove(permit)) {
                return;
            }
            if (waitingPermits.isEmpty()) {
                freeCount++;
                return;
            }
            next = waitingPermits.removeFirst();
        }
        next.complete(null);
    }
}
