package dev.tidemark.index.search.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tidemark.index.runtime.CpuScheduler;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Allocates memory that Linux may back with transparent huge pages. They save about 5% of a search; see
 * journal/search-cost.md. An arena's own memory cannot have them, because it is written before they can be requested.
 */
final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle ALIGNED_ALLOC =
            findFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

    private HugePages() {}

    /** Returns zeroed memory that is freed when {@code arena} closes. */
    static MemorySegment allocateMemory(Arena arena, long byteCount) {
        if (byteCount < PAGE_BYTES / 2) {
            return arena.allocate(byteCount, Long.BYTES);
        }
        long roundedCount = Math.ceilDiv(byteCount, PAGE_BYTES) * PAGE_BYTES;
        MemorySegment address = (MemorySegment) callFunction(ALIGNED_ALLOC, PAGE_BYTES, roundedCount);
        if (address.address() == 0) {
            throw new OutOfMemoryError("cannot allocate " + roundedCount + " bytes outside the heap");
        }
        MemorySegment memory = address.reinterpret(roundedCount, arena, freed -> callFunction(FREE, freed));
        // The advice fails without harm where such pages do not exist.
        callFunction(MADVISE, address, roundedCount, MADV_HUGEPAGE);
        // No safepoint can interrupt a fill, so a large one would delay every garbage collection.
        for (long offset = 0; offset < roundedCount; offset += PAGE_BYTES) {
            memory.asSlice(offset, PAGE_BYTES).fill((byte) 0);
            CpuScheduler.yieldCpu();
        }
        return memory;
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call of the C library has failed", e);
        }
    }
}
