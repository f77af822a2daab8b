package dev.tidemark.core.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Evicts files from Linux's page cache, for which the JDK has no call. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle FADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private PageCache() {}

    /** Evicts the clean pages of {@code file}, so that the next read of them comes from the device. */
    static void evictFile(Path file) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = invokeFunction(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
        }
        if (descriptor < 0) {
            throw new IOException("cannot open " + file + " to evict it from the page cache");
        }
        int errorNumber = invokeFunction(FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        var _ = invokeFunction(CLOSE, descriptor);
        if (errorNumber != 0) {
            throw new IOException("posix_fadvise failed with errno " + errorNumber + " on " + file);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static int invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the native call " + function + " failed", e);
        }
    }
}
