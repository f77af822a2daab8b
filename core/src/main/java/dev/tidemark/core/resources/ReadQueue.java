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
 * which further workers start. See journal/search-speed.md. {@link FairQueue} orders and sheds the new reads. Thread-safe.
 */
public final class ReadQueue {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(2);
    private static final long MAX_WAIT_NANOS = CHECK_INTERVAL.toNanos() / 2;

    /** A further worker starts if a new read is expected to wait for this long. */
    private static final long MAX_EXPECTED_WAIT_NANOS = 300_000;

    private static final String FULL_MESSAGE = "is at [search.queue_size]";

    private static final int AVERAGED_READ_COUNT = 16;

    /** The queueing delay from which background work gets only its minimum share. */
    private static final long SUSPENSION_DELAY_NANOS = Duration.ofMillis(10).toNanos();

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
    private final RejectedExecutionException overloadFailure;
    private final CountDownLatch drained = new CountDownLatch(1);
    private volatile boolean delayed;

    // All guarded by this.
    private final FairQueue<Task<?>> firstRounds;
    private final Queue<Task<?>> laterRounds = new ArrayDeque<>();
    private List<Task<?>> finishedTasks = new ArrayList<>();
    private long firstFinishedNanos;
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

    private static final class Task<R> implements FairQueue.Read {
        final CompletableFuture<R> future = new CompletableFuture<>();
        final Supplier<R> read;
        final int shape;
        final long submittedNanos;

        @Nullable
        Runnable completion;

        Task(Supplier<R> read, int shape, long submittedNanos) {
            this.shape = shape;
            this.read = read;
            this.submittedNanos = submittedNanos;
        }

        @Override
        public int getShape() {
            return shape;
        }

        @Override
        public long getSubmittedNanos() {
            return submittedNanos;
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
        firstRounds = new FairQueue<>(loop, limits.workerCount());
        this.reservedCores = reservedCores;
        lastAveragingNanos = loop.getNanoTime();
        overloadFailure = new RejectedExecutionException("is overloaded: reads wait for over "
                + loop.scaleTimeout(DelayLimit.MAX_DELAY.toNanos()) / 1_000_000 + " ms");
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
     * @param shape a hash that reads of a similar cost share
     */
    public <R> CompletableFuture<R> submitRead(boolean laterRound, int shape, Supplier<R> read) {
        Task<R> task = new Task<>(read, shape, loop.getNanoTime());
        synchronized (this) {
            int precedingCount = runningCount + (laterRound ? laterRounds.size() : getQueueSize());
            if (closed
                    || (precedingCount - limits.workerCount() >= limits.queueSize()
                            && (laterRound || !tryEvictRead(task)))) {
                return CompletableFuture.failedFuture(
                        new RejectedExecutionException(closed ? "is closed" : FULL_MESSAGE));
            }
            if (!laterRound && !firstRounds.admitsRead(shape, task.submittedNanos)) {
                return CompletableFuture.failedFuture(overloadFailure);
            }
            if (laterRound) {
                laterRounds.add(task);
                firstRounds.chargeRead(shape);
            } else {
                firstRounds.addRead(task);
            }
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
        return firstRounds.getSize() + laterRounds.size();
    }

    /** Returns whether a queued read has waited for {@link #SUSPENSION_DELAY_NANOS}. */
    boolean isDelayed() {
        return delayed;
    }

    synchronized LoadState getLoadState() {
        boolean overloaded = firstRounds.isOverloaded(loop.getNanoTime());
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
        return Math.round((recentWaitNanos + firstRounds.getDelayNanos(nowNanos)) / (recentReadCount + 1) / 1_000);
    }

    private boolean hasBacklog() {
        return getQueueSize() > limits.workerCount() * DelayLimit.BACKLOG_FACTOR;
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
        long waitNanos = Math.max(
                firstRounds.getDelayNanos(nowNanos),
                laterRounds.isEmpty() ? 0 : nowNanos - laterRounds.element().submittedNanos);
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

    private void shedReads(long nowNanos) {
        List<Task<?>> shedTasks = new ArrayList<>();
        firstRounds.shedLateReads(nowNanos, shedTasks);
        shedTasks.forEach(task -> task.setFailure(overloadFailure));
        finishedTasks.addAll(shedTasks);
    }

    private boolean tryEvictRead(Task<?> newTask) {
        Task<?> evicted = firstRounds.evictRead(newTask.shape, newTask.submittedNanos);
        if (evicted != null) {
            evicted.setFailure(new RejectedExecutionException(FULL_MESSAGE));
            finishedTasks.add(evicted);
        }
        return evicted != null;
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
            long nowNanos = loop.getNanoTime();
            Task<?> task = laterRounds.isEmpty() ? firstRounds.takeRead(nowNanos) : laterRounds.remove();
            recentWaitNanos += (double) (nowNanos - task.submittedNanos);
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
        firstRounds.recordCost(task.shape, nowNanos - startNanos);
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
