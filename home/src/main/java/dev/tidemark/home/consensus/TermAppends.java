package dev.tidemark.home.consensus;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The incomplete appends of one term that this node leads, in log order. Thread-safe. */
public final class TermAppends {
    /** One append. {@code sequence} numbers the appends of the term from 1. */
    public record Append(
            TermAppends owner, long sequence, byte[] payload, long startNanos, CompletableFuture<Long> result) {}

    public static final int MAX_PENDING_ENTRIES = 8192;
    public static final long MAX_PENDING_BYTES = 128L << 20;

    private final long term;
    private final Queue<Append> appends = new ArrayDeque<>();
    private long byteCount;
    private long acceptedCount;
    private long loggedCount;
    private boolean draining;
    private volatile boolean ended;

    TermAppends(long term) {
        this.term = term;
    }

    public long getTerm() {
        return term;
    }

    /** Returns null if the term accepts no more appends. Exceeding the limits ends it. */
    public synchronized @Nullable Append acceptAppend(byte[] payload) {
        ended |= appends.size() >= MAX_PENDING_ENTRIES || byteCount + payload.length > MAX_PENDING_BYTES;
        if (ended || draining) {
            return null;
        }
        Append append = new Append(this, ++acceptedCount, payload, System.nanoTime(), new CompletableFuture<>());
        appends.add(append);
        byteCount += payload.length;
        return append;
    }

    /**
     * Returns whether {@code append} may enter the log in {@code currentTerm}. Once one append was refused, by this
     * check or by Ratis, no later one has the next sequence number, so the logged appends are a prefix.
     */
    public synchronized boolean admitToLog(Append append, long currentTerm) {
        boolean admitted = !ended && currentTerm == term && append.sequence() == loggedCount + 1;
        loggedCount += admitted ? 1 : 0;
        return admitted;
    }

    /** Removes the oldest append, whose entry is committed. */
    synchronized Append removeCommitted() {
        Append append = appends.remove();
        byteCount -= append.payload().length;
        return append;
    }

    /** Refuses further appends, and returns a future that completes with the last accepted one. */
    public synchronized CompletableFuture<?> drainAppends() {
        draining = true;
        return CompletableFuture.allOf(appends.stream().map(Append::result).toArray(CompletableFuture<?>[]::new));
    }

    synchronized void endTerm() {
        ended = true;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Fails the incomplete appends of the ended term. */
    void failAppends() {
        List<Append> failedAppends;
        long finalLoggedCount;
        synchronized (this) {
            failedAppends = List.copyOf(appends);
            finalLoggedCount = loggedCount;
            appends.clear();
        }
        for (Append append : failedAppends) {
            append.result()
                    .completeExceptionally(new LeadershipLostException(
                            "leadership of term " + term + " ended", append.sequence() <= finalLoggedCount));
        }
    }
}
