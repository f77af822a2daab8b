package dev.tidemark.core.resources;

import java.util.concurrent.CompletableFuture;

/** Bytes of a {@link MemoryAccount}, which count from the grant until {@link #close}. Thread-safe. */
public final class MemoryReservation implements AutoCloseable {
    static final CompletableFuture<Void> GRANTED = CompletableFuture.completedFuture(null);

    private final MemoryAccount account;
    private final CompletableFuture<Void> grant;

    // Guarded by this. The account's callbacks run outside that lock.
    private long byteCount;
    private boolean closed;

    MemoryReservation(MemoryAccount account, long byteCount, CompletableFuture<Void> grant) {
        this.account = account;
        this.byteCount = byteCount;
        this.grant = grant;
    }

    /** Returns a future that completes on the thread that has released the memory. Closing the reservation cancels it. */
    public CompletableFuture<Void> getGrant() {
        return grant.copy();
    }

    public boolean isGranted() {
        return grant.isDone() && !grant.isCompletedExceptionally();
    }

    public synchronized long getByteCount() {
        return byteCount;
    }

    /** Returns false, and changes nothing, unless {@code addedBytes} are free now. */
    public boolean tryAddBytes(long addedBytes) {
        return tryAddBytes(addedBytes, account.getLimitBytes());
    }

    /** As {@link #tryAddBytes(long)}, with {@code maxUsedBytes} in place of the pool's limit. It does nothing once closed. */
    public synchronized boolean tryAddBytes(long addedBytes, long maxUsedBytes) {
        if (closed) {
            return true;
        }
        boolean added = account.tryAddBytes(addedBytes, maxUsedBytes);
        byteCount += added ? addedBytes : 0;
        return added;
    }

    /** Adds memory that is in use already, whatever the limit, or releases it if {@code addedBytes} is negative. */
    public void addBytes(long addedBytes) {
        synchronized (this) {
            if (closed) {
                return;
            }
            byteCount += addedBytes;
        }
        account.addBytes(addedBytes);
    }

    /** Moves {@code movedBytes} to {@code target}, an open reservation of the same account that outlives this one. */
    public void transferBytes(long movedBytes, MemoryReservation target) {
        synchronized (this) {
            if (movedBytes > byteCount) {
                throw new IllegalStateException(
                        "movedBytes " + movedBytes + " exceeds the rest of the reservation, " + byteCount + " bytes");
            }
            byteCount -= movedBytes;
        }
        synchronized (target) {
            target.byteCount += movedBytes;
        }
    }

    /** Releases the bytes, or ends the wait for them. It is idempotent. */
    @Override
    public void close() {
        long releasedBytes;
        synchronized (this) {
            releasedBytes = byteCount;
            byteCount = 0;
            closed = true;
        }
        if (!grant.isDone()) {
            account.cancelWait(this);
            grant.cancel(false);
        }
        account.addBytes(-releasedBytes);
    }

    void completeGrant(long grantedBytes) {
        boolean accepted;
        synchronized (this) {
            accepted = !closed;
            byteCount += accepted ? grantedBytes : 0;
        }
        if (accepted) {
            grant.complete(null);
        } else {
            account.addBytes(-grantedBytes);
        }
    }

    void failGrant(Throwable failure) {
        grant.completeExceptionally(failure);
    }
}
