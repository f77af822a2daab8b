package dev.tidemark.index.paths;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds the native memory of a node's access paths. Bytes count from their reservation until they are freed. Thread-safe. */
final class MemoryBudget {
    private final long maxBytes;
    private final CopyLeases leases = new CopyLeases();

    // Guarded by this.
    private long usedBytes;
    private long retiredBytes;

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    CopyLeases.Lease openLease() {
        return leases.openLease();
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the bytes that are free, or will be without a further eviction. */
    synchronized long getReclaimableBytes() {
        return maxBytes - usedBytes + retiredBytes;
    }

    /** Returns null unless {@code byteCount} bytes are free. */
    @Nullable
    Reservation tryReserveBytes(long byteCount) {
        return tryUseBytes(byteCount) ? new Reservation(byteCount) : null;
    }

    private synchronized boolean tryUseBytes(long byteCount) {
        boolean fits = byteCount <= maxBytes - usedBytes;
        usedBytes += fits ? byteCount : 0;
        return fits;
    }

    /** Announces a later {@link #freeAllocations}. */
    void retireAllocations(List<Allocation> allocations) {
        addBytes(0, sumBytes(allocations));
    }

    /** Frees retired {@code allocations} when the open leases have closed. A later search must be unable to find them. */
    void freeAllocations(List<Allocation> allocations) {
        if (!allocations.isEmpty()) {
            leases.runAfterOpenLeases(() -> {
                allocations.forEach(allocation -> allocation.arena.close());
                addBytes(-sumBytes(allocations), -sumBytes(allocations));
            });
        }
    }

    static long sumBytes(List<Allocation> allocations) {
        return allocations.stream().mapToLong(Allocation::getByteCount).sum();
    }

    private synchronized void addBytes(long usedChange, long retiredChange) {
        usedBytes += usedChange;
        retiredBytes += retiredChange;
    }

    /** The memory of one build, including its temporary arrays. Confined to the building thread. */
    final class Reservation implements AutoCloseable {
        private final List<Allocation> allocations = new ArrayList<>();
        private long byteCount;

        private Reservation(long byteCount) {
            this.byteCount = byteCount;
        }

        boolean tryAddBytes(long addedBytes) {
            boolean fits = tryUseBytes(addedBytes);
            byteCount += fits ? addedBytes : 0;
            return fits;
        }

        Allocation createAllocation() {
            allocations.add(new Allocation(this));
            return allocations.getLast();
        }

        /** Makes the caller the owner of the allocations, which {@link #close} would otherwise free. */
        void detachAllocations() {
            byteCount -= sumBytes(allocations);
            allocations.clear();
        }

        @Override
        public void close() {
            allocations.forEach(allocation -> allocation.arena.close());
            addBytes(-byteCount, 0);
        }
    }

    /** Zeroed arrays that are freed together. */
    static final class Allocation implements SegmentAllocator {
        private final Arena arena = Arena.ofShared();
        private final Reservation reservation;
        private long byteCount;

        private Allocation(Reservation reservation) {
            this.reservation = reservation;
        }

        long getByteCount() {
            return byteCount;
        }

        @Override
        public MemorySegment allocate(long byteSize, long byteAlignment) {
            byteCount += byteSize;
            if (sumBytes(reservation.allocations) > reservation.byteCount) {
                throw new IllegalStateException("byteSize " + byteSize + " exceeds the rest of a reservation of "
                        + reservation.byteCount + " bytes");
            }
            return HugePages.allocateMemory(arena, byteSize);
        }
    }
}
