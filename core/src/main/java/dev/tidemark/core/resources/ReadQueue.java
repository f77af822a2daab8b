package dev.tidemark.core.resources;

import dev.tidemark.core.runtime.EventLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The searches and document lookups of a {@link CpuScheduler}. Gateways send reads in batches, and a short one takes
 * less time than waking a thread with cold caches. So workers start by the expected duration of the queued reads, and
 * complete them together. A read that is unexpectedly slow delays the others by one or two {@link #CHECK_INTERVAL}s, after
 * which further workers start. See journal/search-speed.md. Thread-safe.
 */
public final class ReadQueue {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(2);
    private static final long MAX_WAIT_NANOS = CHECK_INTERVAL.toNanos() / 2;

    /** A further worker starts if a new read is expected to wait for this long. */
    private static final long MAX_EXPECTED_WAIT_NANOS = 300_000;

    private static final int AVERAGED_READ_COUNT = 16;

    /** More queued reads than this for each possible worker are a backlog. */
    private static final int QUEUED_TASKS_PER_WORKER = 8;

    /** The queueing delay from which background work gets only its minimum share. */
    private static final long SUSPENSION_DELAY_NANOS = Duration.ofMillis(10).toNanos();

    /** The queueing delay at which a read is shed, once half of it has lasted for {@link #OVERLOAD_NANOS}. */
    private static final long SHEDDING_DELAY_NANOS = Duration.ofMillis(200).toNanos();

    private static final long OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();

    /** The time constant of the mean in {@link #getRecentDelayMicros}. */
    private static final double DELAY_AVERAGING_NANOS = 200e6;

    /** The most threads, and the most reads that wait for them. */
    public record Limits(int workerCount, int queueSize) {}

    /** The threads of a queue. Its {@code execute} completes reads that no worker is free to complete. */
    public interface Threads extends Executor {
        void startWorker(Worker worker);

        /** Runs {@code completions}, which send the responses of several reads, on the calling thread. */
        default void runCompletions(Runnable completions) {
            completions.run();
        }
    }

    private final EventLoop loop;
    private final Limits limits;
    private final Threads threads;
    private final IntUnaryOperator reservedCores;
    private final Timer delayTimer;
    private final CountDownLatch drained = new CountDownLatch(1);
    private volatile boolean delayed;

    // All guarded by this.
    private final Queue<Task<?>> firstRounds = new ArrayDeque<>();
    private final Queue<Task<?>> laterRounds = new ArrayDeque<>();
    private List<Task<?>> finishedTasks = new ArrayList<>();
    private long firstFinishedNanos;
    private long lastShortDelayNanos;
    private long lastCheckNanos;
    private long delayedNanos;
    private double recentWaitNanos;
    private double recentReadCount;
    private long lastAveragingNanos;
    private long meanReadNanos;
    private int workerCount;
    private int runningCount;
    private boolean checkScheduled;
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
                setFailure(e);
            }
        }

        void setFailure(Throwable failure) {
            completion = () -> future.completeExceptionally(failure);
        }
    }

    /** {@code reservedCores} returns how many of the given workers' cores other work needs at this moment. */
    ReadQueue(EventLoop loop, Limits limits, Threads threads, IntUnaryOperator reservedCores, MeterRegistry metrics) {
        this.loop = loop;
        this.limits = limits;
        this.threads = threads;
        this.reservedCores = reservedCores;
        lastAveragingNanos = loop.getNanoTime();
        delayTimer = metrics.timer("tidemark.search.queue.delay");
        Gauge.builder("tidemark.search.queue.size", this, ReadQueue::getQueueSize)
                .register(metrics);
        FunctionCounter.builder("tidemark.index.background.suspended", this, ReadQueue::getDelayedSeconds)
                .baseUnit("seconds")
                .register(metrics);
    }

    /**
     * Queues {@code read}. If the queue is full or closed, or the read is shed, it never runs, and the result fails with
     * a {@link RejectedExecutionException} whose message continues "the search queue".
     *
     * @param laterRound whether an earlier round of the same search has run. It precedes new reads and is not shed.
     */
    public <R> CompletableFuture<R> submitRead(boolean laterRound, Supplier<R> read) {
        Task<R> task = new Task<>(read, loop.getNanoTime());
        synchronized (this) {
            int precedingCount = runningCount + (laterRound ? laterRounds.size() : getQueueSize());
            if (closed || precedingCount - limits.workerCount() >= limits.queueSize()) {
                return CompletableFuture.failedFuture(
                        new RejectedExecutionException(closed ? "is closed" : "is at [search.queue_size]"));
            }
            lastShortDelayNanos = getQueueSize() == 0 ? task.submittedNanos : lastShortDelayNanos;
            (laterRound ? laterRounds : firstRounds).add(task);
            // A worker that runs no read may still be encoding a large response.
            boolean hasBusyWorker = workerCount > 0;
            int waitingCount = getQueueSize() - (workerCount - runningCount);
            if (waitingCount * meanReadNanos >= workerCount * MAX_EXPECTED_WAIT_NANOS) {
                startWorkers(1);
            }
            if (hasBusyWorker || getQueueSize() > 1) {
                scheduleCheck();
            }
        }
        return task.future;
    }

    public synchronized boolean isClosed() {
        return closed;
    }

    /** Lets the queued reads finish, and returns whether they did within {@code timeout}. */
    public boolean close(Duration timeout) throws InterruptedException {
        synchronized (this) {
            closed = true;
            startWorkers(getQueueSize() + 1);
        }
        delayed = false;
        return drained.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    synchronized int getQueueSize() {
        return firstRounds.size() + laterRounds.size();
    }

    /** Returns whether a queued read has waited for {@link #SUSPENSION_DELAY_NANOS}. */
    boolean isDelayed() {
        return delayed;
    }

    synchronized LoadState getLoadState() {
        boolean overloaded = hasBacklog() && isOverloaded(loop.getNanoTime());
        return new LoadState(getRecentDelayMicros(), getQueueSize(), delayed, overloaded);
    }

    /** Returns the total time for which {@link #isDelayed} has been true. */
    synchronized double getDelayedSeconds() {
        return delayedNanos / 1e9;
    }

    /** Returns the mean queueing delay of the recent reads and of the next one, by which home throttles low-priority writes. */
    synchronized long getRecentDelayMicros() {
        long nowNanos = loop.getNanoTime();
        double retainedRatio = Math.exp((lastAveragingNanos - nowNanos) / DELAY_AVERAGING_NANOS);
        lastAveragingNanos = nowNanos;
        recentWaitNanos *= retainedRatio;
        recentReadCount *= retainedRatio;
        return Math.round((recentWaitNanos + getWaitNanos(firstRounds, nowNanos)) / (recentReadCount + 1) / 1_000);
    }

    private boolean hasBacklog() {
        return getQueueSize() > limits.workerCount() * QUEUED_TASKS_PER_WORKER;
    }

    private boolean isOverloaded(long nowNanos) {
        return nowNanos - lastShortDelayNanos >= loop.scaleTimeout(OVERLOAD_NANOS);
    }

    /** A backlog would occupy every core, so it leaves those that other work is entitled to. */
    private int computeWorkerLimit() {
        int reservedCount = hasBacklog() ? reservedCores.applyAsInt(limits.workerCount()) : 0;
        return Math.max(1, limits.workerCount() - reservedCount);
    }

    private void startWorkers(int count) {
        for (int i = Math.min(count, computeWorkerLimit() - workerCount); i > 0; i--) {
            workerCount++;
            threads.startWorker(new Worker());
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
        shedReads(nowNanos);
        long waitNanos = Math.max(getWaitNanos(firstRounds, nowNanos), getWaitNanos(laterRounds, nowNanos));
        delayedNanos += delayed ? nowNanos - lastCheckNanos : 0;
        lastCheckNanos = nowNanos;
        delayed = waitNanos >= loop.scaleTimeout(SUSPENSION_DELAY_NANOS);
        if (waitNanos >= MAX_WAIT_NANOS) {
            startWorkers(getQueueSize());
        }
        if (!finishedTasks.isEmpty() && nowNanos - firstFinishedNanos >= MAX_WAIT_NANOS) {
            List<Task<?>> due = takeFinishedTasks();
            threads.execute(() -> completeTasks(due));
        }
        if (getQueueSize() > 0 || !finishedTasks.isEmpty()) {
            scheduleCheck();
        }
    }

    /** Sheds only a backlog, so that a few slow reads all run. */
    private void shedReads(long nowNanos) {
        long delayNanos = loop.scaleTimeout(SHEDDING_DELAY_NANOS);
        if (getWaitNanos(firstRounds, nowNanos) < delayNanos / 2) {
            lastShortDelayNanos = nowNanos;
        }
        RejectedExecutionException failure = null;
        while (hasBacklog() && isOverloaded(nowNanos) && getWaitNanos(firstRounds, nowNanos) >= delayNanos) {
            if (failure == null) {
                failure = new RejectedExecutionException(
                        "is overloaded: the read waited for over " + delayNanos / 1_000_000 + " ms");
            }
            Task<?> task = firstRounds.remove();
            task.setFailure(failure);
            finishedTasks.add(task);
        }
    }

    private static long getWaitNanos(Queue<Task<?>> queue, long nowNanos) {
        return queue.isEmpty() ? 0 : nowNanos - queue.element().submittedNanos;
    }

    /** One thread's share of the queue. It alternates between the two methods, until the first returns false. */
    public final class Worker {
        private @Nullable Task<?> task;
        private long startNanos;

        private Worker() {}

        public boolean executeNextRead() {
            task = takeTask();
            if (task == null) {
                return false;
            }
            startNanos = loop.getNanoTime();
            delayTimer.record(startNanos - task.submittedNanos, TimeUnit.NANOSECONDS);
            task.executeRead();
            return true;
        }

        public void finishRead() {
            completeTasks(recordExecution(Objects.requireNonNull(task), startNanos));
        }
    }

    /** Returns null, which ends the worker, if the queue is empty or there are too many workers. */
    private synchronized @Nullable Task<?> takeTask() {
        if (getQueueSize() > 0 && workerCount <= computeWorkerLimit()) {
            runningCount++;
            Task<?> task = laterRounds.isEmpty() ? firstRounds.remove() : laterRounds.remove();
            recentWaitNanos += (double) (loop.getNanoTime() - task.submittedNanos);
            recentReadCount++;
            return task;
        }
        if (--workerCount == 0 && closed) {
            drained.countDown();
        }
        return null;
    }

    /** Returns the tasks to complete now. The others are left to a later task, or to the check. */
    private synchronized List<Task<?>> recordExecution(Task<?> task, long startNanos) {
        runningCount--;
        long nowNanos = loop.getNanoTime();
        firstFinishedNanos = finishedTasks.isEmpty() ? nowNanos : firstFinishedNanos;
        finishedTasks.add(task);
        meanReadNanos +=
                (Math.min(nowNanos - startNanos, CHECK_INTERVAL.toNanos()) - meanReadNanos) / AVERAGED_READ_COUNT;
        // A single running read may be a slow one.
        boolean expectsResult = getQueueSize() > 0 || runningCount > 1;
        if (closed || !expectsResult || nowNanos - firstFinishedNanos >= MAX_WAIT_NANOS) {
            return takeFinishedTasks();
        }
        scheduleCheck();
        return List.of();
    }

    private List<Task<?>> takeFinishedTasks() {
        List<Task<?>> taken = finishedTasks;
        finishedTasks = new ArrayList<>();
        return taken;
    }

    private void completeTasks(List<Task<?>> tasks) {
        threads.runCompletions(() ->
                tasks.forEach(task -> Objects.requireNonNull(task.completion).run()));
    }
}
