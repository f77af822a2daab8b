package dev.tidemark.index.paths;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Epoch-based reclamation: frees an evicted path once every search that started before the eviction has ended.
 * Thread-safe.
 */
public final class CopyLeases {
    private volatile Lease current = new Lease(1);

    CopyLeases() {}

    Lease openLease() {
        while (true) {
            Lease lease = current;
            int count = lease.referenceCount.get();
            if (count > 0 && lease.referenceCount.compareAndSet(count, count + 1)) {
                return lease;
            }
        }
    }

    /** Runs {@code action} on the thread that closes the last of the leases that are open now; at once, if there is none. */
    void runAfterOpenLeases(Runnable action) {
        startEpoch(action).close();
    }

    private synchronized Lease startEpoch(Runnable action) {
        Lease previous = current;
        // One reference belongs to this class, and one to the previous lease, whose searches can read newer copies too.
        current = new Lease(2);
        previous.successor = current;
        previous.action = action;
        return previous;
    }

    /** Shared by the searches that start between two evictions. Each closes it once. */
    public static final class Lease implements AutoCloseable {
        private final AtomicInteger referenceCount;
        private @Nullable Lease successor;
        private @Nullable Runnable action;

        private Lease(int referenceCount) {
            this.referenceCount = new AtomicInteger(referenceCount);
        }

        @Override
        public void close() {
            for (Lease lease = this;
                    lease.referenceCount.decrementAndGet() == 0;
                    lease = Objects.requireNonNull(lease.successor)) {
                Objects.requireNonNull(lease.action).run();
            }
        }
    }
}
