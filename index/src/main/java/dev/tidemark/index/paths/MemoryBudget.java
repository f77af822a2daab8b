package dev.tidemark.index.paths;

import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryReservation;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Allocates the native memory of a node's access paths. Bytes count from their reservation until they are freed. Thread-safe. */
final class MemoryBudget {
    private final MemoryAccount account;
    private final CopyLeases leases = new CopyLeases();

    /** Guarded by this. */
    private long retiredBytes;

    MemoryBudget(MemoryAccount account) {
        this.account = account;
    }

    CopyLeases.Lease openLease() {
        return leases.openLease();
    }

    long getUsedBytes() {
        return account.getUsedBytes();
    }

    /** Returns the bytes that are free, or will be without a further eviction. */
    synchronized long getReclaimableBytes() {
        return account.getLimitBytes() - account.getUsedBytes() + retiredBytes;
    }

    /** Returns null unless {@code byteCount} bytes are free. */
    @Nullable
    Reservation tryReserveBytes(long byteCount) {
        MemoryReservation memory = account.tryReserveMemory(byteCount);
        return memory == null ? null : new Reservation(memory);
    }

    /** Announces a later {@link #freeAllocations}. */
    synchronized void retireAllocations(List<Allocation> allocations) {
        retiredBytes += sumBytes(allocations);
    }

    /** Frees retired {@code allocations} when the open leases have closed. A later search must be unable to find them. */
    void freeAllocations(List<Allocation> allocations) {
        if (!allocations.isEmpty()) {
            leases.runAfterOpenLeases(() -> {
                allocations.forEach(allocation -> allocation.arena.close());
                releaseRetiredBytes(allocations);
            });
        }
    }

    static long sumBytes(List<Allocation> allocations) {
        return allocations.stream().mapToLong(Allocation::getByteCount).sum();
    }

    private synchronized void releaseRetiredBytes(List<Allocation> allocations) {
        allocations.forEach(allocation -> allocation.memory.close());
        retiredBytes -= sumBytes(allocations);
    }

    /** The memory of one build, including its temporary arrays. Confined to the building thread. */
    final class Reservation implements AutoCloseable {
        private final List<Allocation> allocations = new ArrayList<>();
        private final MemoryReservation memory;

        private Reservation(MemoryReservation memory) {
            this.memory = memory;
        }

        boolean tryAddBytes(long addedBytes) {
            return memory.tryAddBytes(addedBytes);
        }

        Allocation createAllocation() {
            allocations.add(new Allocation(account.openReservation(), memory));
            return allocations.getLast();
        }

        /** Makes the caller the owner of the allocations, which {@link #close} would otherwise free. */
        void detachAllocations() {
            allocations.clear();
        }

        @Override
        public void close() {
            allocations.forEach(Allocation::freeMemory);
            memory.close();
        }
    }

    /** Zeroed arrays that are freed together. */
    static final class Allocation implements SegmentAllocator {
        private final Arena arena = Arena.ofShared();
        private final MemoryReservation memory;
        private final MemoryReservation buildMemory;
        private long byteCount;

        private Allocation(MemoryReservation memory, MemoryReservation buildMemory) {
            this.memory = memory;
            this.buildMemory = buildMemory;
        }

        long getByteCount() {
            return byteCount;
        }

        @Override
        public MemorySegment allocate(long byteSize, long byteAlignment) {
            buildMemory.transferBytes(byteSize, memory);
            byteCount += byteSize;
            return HugePages.allocateMemory(arena, byteSize);
        }

        private void freeMemory() {
            arena.close();
            memory.close();
        }
    }
}
