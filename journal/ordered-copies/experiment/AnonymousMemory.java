import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Anonymous mappings of Linux with huge pages. A page takes memory from its first write, and is never freed. */
final class AnonymousMemory {
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long SAMPLE_INTERVAL_BYTES = 1 << 18;
    private static final List<MemorySegment> MAPPINGS = new CopyOnWriteArrayList<>();

    private AnonymousMemory() {}

    static MemorySegment allocateMemory(long byteCount, long unusedAlignment) {
        FunctionDescriptor mmap =
                FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
        MemorySegment address = (MemorySegment)
                callFunction("mmap", mmap, 0L, byteCount, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (address.address() == -1) {
            throw new OutOfMemoryError("cannot map " + byteCount + " bytes");
        }
        callFunction(
                "madvise",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                address,
                byteCount,
                MADV_HUGEPAGE);
        MemorySegment memory = address.reinterpret(byteCount);
        MAPPINGS.add(memory);
        return memory;
    }

    static long estimateResidentBytes() {
        long byteCount = 0;
        for (MemorySegment memory : MAPPINGS) {
            for (long offset = 0; offset < memory.byteSize(); offset += SAMPLE_INTERVAL_BYTES) {
                byteCount += isResident(memory.asSlice(offset))
                        ? Math.min(SAMPLE_INTERVAL_BYTES, memory.byteSize() - offset)
                        : 0;
            }
        }
        return byteCount;
    }

    private static boolean isResident(MemorySegment page) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(JAVA_INT);
            callFunction("mincore", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS), page, 1L, result);
            return (result.get(JAVA_INT, 0) & 1) != 0;
        }
    }

    private static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the call of " + name + " has failed", e);
        }
    }
}
