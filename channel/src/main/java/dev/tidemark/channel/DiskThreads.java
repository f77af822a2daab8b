package dev.tidemark.channel;

import dev.tidemark.core.runtime.Threads;
import java.util.concurrent.ExecutorService;

/** Creates the executor on which a role's segment log blocks. */
public final class DiskThreads {
    public static final int THREAD_COUNT = 5;

    private DiskThreads() {}

    /** The callers bound the queue: one write per log, one read per subscription. Discards tasks after shutdown. */
    public static ExecutorService createExecutor(String name) {
        return Threads.createPool(name, THREAD_COUNT);
    }
}
