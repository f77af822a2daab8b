package dev.tidemark.core.resources;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates daemon threads. A pool discards the tasks that it receives after its shutdown. */
final class Threads {
    private Threads() {}

    static void startThread(String name, Runnable task) {
        Thread.ofPlatform().name(name).daemon().start(task);
    }

    /** The callers must bound its queue. */
    static ExecutorService createPool(String name, int threadCount) {
        return createPool(name, threadCount, threadCount, new LinkedBlockingQueue<>());
    }

    static ExecutorService createCachedPool(String name) {
        return createPool(name, 0, Integer.MAX_VALUE, new SynchronousQueue<>());
    }

    private static ExecutorService createPool(
            String name, int minThreadCount, int maxThreadCount, BlockingQueue<Runnable> queue) {
        return new ThreadPoolExecutor(
                minThreadCount,
                maxThreadCount,
                1,
                TimeUnit.MINUTES,
                queue,
                Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }
}
