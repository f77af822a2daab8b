package dev.tidemark.index.search;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.ThreadPriority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bounded queue and the threads of an index node's reads. Most reads take less time than waking a thread with cold
 * caches and writing a response, and gateways send them in batches. So one worker runs several in a row and completes
 * them together. A read that is slow delays the others by one or two {@link #CHECK_INTERVAL}s, after which further
 * workers start. See journal/search-speed.md. Thread-safe.
 */
final class SearchWorkers {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(2);
    private static final long MAX_WAIT_NANOS = CHECK_INTERVAL.toNanos() / 2;
    private static final int QUEUED_TASKS_PER_WORKER = 8;

    // A node is overloaded if the oldest of at least this many queued tasks for each worker has waited this long.
    private static final int OVERLOAD_TASKS_PER_WORKER = 32;
    private static final long OVERLOAD_WAIT_NANOS = Duration.ofMillis(100).toNanos();

    private final EventLoop loop;
    private final int maxWorkerCount;
    private final long maxTaskCount;

    /** Runs the workers and late completions. It wakes the thread that ran last, whose caches are the warmest. */
    private final ExecutorService pool = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("search-", 0).daemon().factory());

    /**
     * Runs the workers during an overload, so that the searches then yield to replication but outrank merges and
     * backfills.
     */
    private final ExecutorService lowPriorityPool = Executors.newCachedThreadPool(ThreadPriority.createOverloadFactory(
            Thread.ofPlatform().name("search-overload-", 0).daemon().factory()));

    // All guarded by this.
    private final Queue<Task<?>> queue = new ArrayDeque<>();
    private List<Task<?>> executedTasks = new ArrayList<>();
    private long firstExecutedNanos;
    private int workerCount;
    private int runningCount;
    private boolean checkScheduled;
    private boolean overloaded;
    private boolean closed;

    private static final class Task<R> {
        final CompletableFuture<R> future = new CompletableFuture<>();
        final Supplier<R> read;
        final long submittedNanos;

        @Nullable
        Runnable completion;

        Task(Supplier<R> read, long submittedNanos) {
            this.read = read;
            this.submittedNanos = submittedNanos;
        }

        void executeRead() {
            try {
                R result = read.get();
                completion = () -> future.complete(result);
            } catch (RuntimeException | Error e) {
                completion = () -> future.completeExceptionally(e);
            }
        }
    }

    SearchWorkers(EventLoop loop, int maxWorkerCount, int maxQueueSize) {
        this.loop = loop;
        this.maxWorkerCount = maxWorkerCount;
        maxTaskCount = (long) maxWorkerCount + maxQueueSize;
    }

    /** Throws {@link RejectedExecutionException} if the queue is full, or after {@link #close}. */
    <R> CompletableFuture<R> submitRead(Supplier<R> read) {
        Task<R> task = new Task<>(read, loop.getNanoTime());
        synchronized (this) {
            if (closed || queue.size() + runningCount >= maxTaskCount) {
                throw new RejectedExecutionException();
            }
            queue.add(task);
            if (queue.size() > workerCount * QUEUED_TASKS_PER_WORKER) {
                startWorkers(1);
            }
            if (queue.size() + runningCount > 1) {
                scheduleCheck();
            }
        }
        return task.future;
    }

    synchronized int getQueueSize() {
        return queue.size();
    }

    synchronized boolean isClosed() {
        return closed;
    }

    /** Lets the queued reads finish, and returns whether they did within {@code timeout}. */
    boolean close(Duration timeout) throws InterruptedException {
        synchronized (this) {
            startWorkers(queue.size());
            closed = true;
        }
        pool.shutdown();
        lowPriorityPool.shutdown();
        return pool.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS)
                && lowPriorityPool.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void startWorkers(int count) {
        for (int i = 0; i < count && workerCount < maxWorkerCount; i++) {
            workerCount++;
            boolean lowPriority = overloaded;
            (lowPriority ? lowPriorityPool : pool).execute(() -> runWorker(lowPriority));
        }
    }

    private void scheduleCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            loop.schedule(CHECK_INTERVAL, this::checkDelays);
        }
    }

    /** Repeats for as long as a task may be waiting behind another. */
    private synchronized void checkDelays() {
        checkScheduled = false;
        if (closed) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        Task<?> oldest = queue.peek();
        // An overload lasts until half of the wait is gone, so that the workers are rarely replaced.
        overloaded = oldest != null
                && queue.size() >= OVERLOAD_TASKS_PER_WORKER * maxWorkerCount
                && nowNanos - oldest.submittedNanos >= OVERLOAD_WAIT_NANOS / (overloaded ? 2 : 1);
        if (oldest != null && nowNanos - oldest.submittedNanos >= MAX_WAIT_NANOS) {
            startWorkers(queue.size());
        }
        if (!executedTasks.isEmpty() && nowNanos - firstExecutedNanos >= MAX_WAIT_NANOS) {
            List<Task<?>> due = takeExecutedTasks();
            pool.execute(() -> completeTasks(due));
        }
        if (oldest != null || !executedTasks.isEmpty()) {
            scheduleCheck();
        }
    }

    private void runWorker(boolean lowPriority) {
        for (Task<?> task = takeTask(lowPriority); task != null; task = takeTask(lowPriority)) {
            task.executeRead();
            completeTasks(recordExecution(task));
        }
    }

    /**
     * Returns null if the queue is empty, or if the worker has the wrong priority. A thread cannot raise its priority,
     * and the threads that it starts inherit it, so {@link #checkDelays} replaces such a worker.
     */
    private synchronized @Nullable Task<?> takeTask(boolean lowPriority) {
        boolean replaced = !closed && !queue.isEmpty() && lowPriority != overloaded;
        if (replaced) {
            scheduleCheck();
        }
        Task<?> task = replaced ? null : queue.poll();
        runningCount += task == null ? 0 : 1;
        workerCount -= task == null ? 1 : 0;
        return task;
    }

    /** Returns the tasks to complete now. The others are left to a later task, or to the check. */
    private synchronized List<Task<?>> recordExecution(Task<?> task) {
        runningCount--;
        long nowNanos = loop.getNanoTime();
        firstExecutedNanos = executedTasks.isEmpty() ? nowNanos : firstExecutedNanos;
        executedTasks.add(task);
        if (closed || queue.isEmpty() || nowNanos - firstExecutedNanos >= MAX_WAIT_NANOS) {
            return takeExecutedTasks();
        }
        scheduleCheck();
        return List.of();
    }

    private List<Task<?>> takeExecutedTasks() {
        List<Task<?>> taken = executedTasks;
        executedTasks = new ArrayList<>();
        return taken;
    }

    private static void completeTasks(List<Task<?>> tasks) {
        tasks.forEach(task -> Objects.requireNonNull(task.completion).run());
    }
}
