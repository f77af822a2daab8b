package dev.tidemark.index.paths;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Epoch-based reclamation: frees an evicted path once every search that started before the eviction has ended.
 * Thread-safe.
 */
public final class CopyLeases {
    /** The leases that the calling thread has open. */
    private static final ThreadLocal<int[]> OPEN_COUNT = ThreadLocal.withInitial(() -> new int[1]);

    private volatile Lease current = new Lease(1);

    CopyLeases() {}

    /** Throws unless the calling thread has a lease, without which it could read memory that is being freed. */
    static void checkLeaseIsOpen() {
        if (OPEN_COUNT.get()[0] == 0) {
            throw new IllegalStateException(
                    "thread [" + Thread.currentThread().getName() + "] reads an access path without a lease");
        }
    }

    Lease openLease() {
        while (true) {
            Lease lease = current;
            int count = lease.referenceCount.get();
            if (count > 0 && lease.referenceCount.compareAndSet(count, count + 1)) {
                OPEN_COUNT.get()[0]++;
                return lease;
            }
        }
    }

    /** Runs {@code action} on the thread that closes the last of the leases that are open now; at once, if there is none. */
    void runAfterOpenLeases(Runnable action) {
        startEpoch(action).releaseReference();
    }

    private synchronized Lease startEpoch(Runnable action) {
        Lease previous = current;
        // One reference belongs to this class, and one to the previous lease, whose searches can read newer copies too.
        current = new Lease(2);
        previous.successor = current;
        previous.action = action;
        return previous;
    }

    /** Shared by the searches that start between two evictions. Each closes it once, on the thread that has opened it. */
    public static final class Lease implements AutoCloseable {
        private final AtomicInteger referenceCount;
        private @Nullable Lease successor;
        private @Nullable Runnable action;

        private Lease(int referenceCount) {
            this.referenceCount = new AtomicInteger(referenceCount);
        }

        @Override
        public void close() {
            checkLeaseIsOpen();
            OPEN_COUNT.get()[0]--;
            releaseReference();
        }

        private void releaseReference() {
            for (Lease lease = this;
                    lease.referenceCount.decrementAndGet() == 0;
                    lease = Objects.requireNonNull(lease.successor)) {
                Objects.requireNonNull(lease.action).run();
            }
        }
    }
}
