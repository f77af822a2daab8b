package dev.tidemark.core.runtime;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Creates the platform threads of a node, all of which are daemons. Work on shards takes its thread from the node's
 * resources instead. A pool of its own suits a component that must not queue behind other work, or whose disk can hang.
 */
public final class Threads {
    private static final long IDLE_MINUTES = 1;

    private Threads() {}

    public static Thread startThread(String name, Runnable task) {
        return Thread.ofPlatform().name(name).daemon().start(task);
    }

    public static ThreadFactory createFactory(String name) {
        return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    }

    /** The callers must bound its queue. It discards the tasks that it receives after its shutdown. */
    public static ExecutorService createPool(String name, int threadCount) {
        return createDiscardingPool(name, threadCount, threadCount, new LinkedBlockingQueue<>());
    }

    /** Gives each task a thread at once. It discards the tasks that it receives after its shutdown. */
    public static ExecutorService createCachedPool(String name) {
        return createDiscardingPool(name, 0, Integer.MAX_VALUE, new SynchronousQueue<>());
    }

    /** Rejects a task if {@code queueSize} others wait, and after its shutdown. Idle threads end. */
    public static ThreadPoolExecutor createBoundedPool(ThreadFactory factory, int threadCount, int queueSize) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount, threadCount, IDLE_MINUTES, TimeUnit.MINUTES, new ArrayBlockingQueue<>(queueSize), factory);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Its shutdown cancels the tasks that are not due, and it discards later ones. */
    public static ScheduledThreadPoolExecutor createScheduledPool(String name, int threadCount) {
        ThreadFactory factory =
                threadCount == 1 ? Thread.ofPlatform().name(name).daemon().factory() : createFactory(name);
        ScheduledThreadPoolExecutor pool =
                new ScheduledThreadPoolExecutor(threadCount, factory, new ThreadPoolExecutor.DiscardPolicy());
        pool.setRemoveOnCancelPolicy(true);
        pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return pool;
    }

    private static ExecutorService createDiscardingPool(
            String name, int minThreadCount, int maxThreadCount, BlockingQueue<Runnable> queue) {
        return new ThreadPoolExecutor(
                minThreadCount,
                maxThreadCount,
                IDLE_MINUTES,
                TimeUnit.MINUTES,
                queue,
                createFactory(name),
                new ThreadPoolExecutor.DiscardPolicy());
    }
}
