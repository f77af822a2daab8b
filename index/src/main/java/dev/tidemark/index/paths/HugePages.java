package dev.tidemark.index.paths;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.apache.lucene.util.Constants;

/**
 * Maps memory that the kernel commits on first use, and may back with transparent huge pages. They save about 5% of a search; see
 * journal/search-cost.md. An arena's own memory cannot have them, because it is written before they can be requested.
 */
public final class HugePages {
    private static final long MIN_MAPPED_BYTES = 1 << 20;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = Constants.LINUX ? 0x22 : 0x1002;
    private static final long MAP_FAILED = -1;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle MMAP = findFunction(
            "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP =
            findFunction("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));

    private HugePages() {}

    /** Returns zeroed memory that is freed when {@code arena} closes. */
    public static MemorySegment allocateMemory(Arena arena, long byteCount) {
        if (byteCount < MIN_MAPPED_BYTES) {
            return arena.allocate(byteCount, Long.BYTES);
        }
        MemorySegment address = (MemorySegment)
                callFunction(MMAP, MemorySegment.NULL, byteCount, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (address.address() == MAP_FAILED) {
            throw new IllegalStateException("cannot map " + byteCount + " bytes outside the heap");
        }
        // The advice fails without harm where such pages do not exist.
        callFunction(MADVISE, address, byteCount, MADV_HUGEPAGE);
        return address.reinterpret(byteCount, arena, freed -> callFunction(MUNMAP, freed, byteCount));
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
