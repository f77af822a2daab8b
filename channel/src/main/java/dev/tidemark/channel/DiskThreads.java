package dev.tidemark.channel;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the executor on which a role's segment log blocks. */
public final class DiskThreads {
    public static final int THREAD_COUNT = 5;

    private DiskThreads() {}

    /** The callers bound the queue: one write per log, one read per subscription. Discards tasks after shutdown. */
    public static ExecutorService createExecutor(String namePrefix) {
        return new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }
}
