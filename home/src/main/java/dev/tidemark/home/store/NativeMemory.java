package dev.tidemark.home.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Allocates with {@code calloc}, whose pages take no time or memory before their first use, unlike an arena's. */
final class NativeMemory {
    private static final MethodHandle CALLOC =
            findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

    private NativeMemory() {}

    /** Returns zeroed memory that is freed when {@code arena} closes. */
    static MemorySegment allocateZeroed(long byteCount, int alignment, Arena arena) {
        MemorySegment address = (MemorySegment) invokeFunction(CALLOC, byteCount + alignment, 1L);
        if (address.address() == 0) {
            throw new IllegalStateException(
                    "cannot allocate " + byteCount + " bytes of native memory (setting [store.memory])");
        }
        return address.reinterpret(byteCount + alignment, arena, segment -> invokeFunction(FREE, segment))
                .asSlice(Math.floorMod(-address.address(), alignment), byteCount);
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the native call " + function + " failed", e);
        }
    }
}
