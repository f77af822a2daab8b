package dev.tidemark.core.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers the scheduling priority of threads that do bulk work. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriority {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

    /** Linux weighs nice 9 at 137 and nice 0 at 1024: such a thread gets 13% of the time of each normal one. */
    private static final int BULK_NICE_VALUE = 9;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    private ThreadPriority() {}

    /** Returns a factory whose threads lower their priority when they start. */
    public static ThreadFactory createBulkFactory(ThreadFactory threads) {
        return worker -> threads.newThread(() -> {
            lowerCurrentThread();
            worker.run();
        });
    }

    /** Applies to the calling thread and the threads that it starts later. Only Linux has a nice value per thread. */
    public static void lowerCurrentThread() {

        if (!System.getProperty("os.name", "").equals("Linux")) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
            if ((int) setPriority.invokeExact(PRIO_PROCESS, CALLING_THREAD, BULK_NICE_VALUE) != 0) {
                LOG.debug("setpriority did not change the nice value to {}", BULK_NICE_VALUE);
            }
        } catch (Throwable e) {
            LOG.warn("Bulk work runs at normal priority, because setpriority is unavailable: {}", e.toString());
        }
    }
}
