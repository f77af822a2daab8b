package dev.tidemark.index.search.cache;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Epoch-based reclamation: closes an evicted copy once every search that started before the eviction has ended.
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

    /** A search that starts after this call must be unable to find {@code copy}. */
    synchronized void retireCopy(FieldCopy copy) {
        Lease previous = current;
        // One reference belongs to this class, and one to the previous lease, whose searches can read newer copies too.
        current = new Lease(2);
        previous.successor = current;
        previous.retiredCopy = copy;
        previous.close();
    }

    /** Shared by the searches that start between two evictions. Each closes it once. */
    public static final class Lease implements AutoCloseable {
        private final AtomicInteger referenceCount;
        private @Nullable Lease successor;
        private @Nullable FieldCopy retiredCopy;

        private Lease(int referenceCount) {
            this.referenceCount = new AtomicInteger(referenceCount);
        }

        @Override
        public void close() {
            for (Lease lease = this;
                    lease.referenceCount.decrementAndGet() == 0;
                    lease = Objects.requireNonNull(lease.successor)) {
                Objects.requireNonNull(lease.retiredCopy).close();
            }
        }
    }
}
