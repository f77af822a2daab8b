package dev.tidemark.core.runtime;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * An {@link EventLoop} on one daemon thread. A task's exception goes to the thread's uncaught exception handler. Tasks
 * submitted after {@link #close} are discarded. The producers bound the queue: the transport limits undelivered
 * messages, and subscriptions have credits.
 */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private static final long ORIGIN_NANOS = System.nanoTime();

    private final ScheduledThreadPoolExecutor executor;
    private final int timerScale;

    public ThreadEventLoop(String threadName) {
        this(threadName, 1);
    }

    public ThreadEventLoop(String threadName, int timerScale) {
        this.timerScale = timerScale;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(threadName).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(reportFailure(task));
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long scaleTimeout(long timeoutNanos) {
        return timerScale * timeoutNanos;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        Future<?> future = executor.schedule(reportFailure(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Timer schedulePeriodically(Duration interval, Runnable task) {
        PeriodicTimer timer = new PeriodicTimer(timerScale * interval.toNanos(), reportFailure(task));
        timer.scheduleNextRun();
        return timer;
    }

    /** Does not interrupt the running task, because an interrupt closes the file channels that it uses. */
    @Override
    public void close() {
        executor.shutdown();
    }

    /**
     * Runs at multiples of its interval since {@link #ORIGIN_NANOS}, and skips those that it misses. The timers of a
     * process therefore share their wake-ups, and their messages to one peer share a write.
     */
    private final class PeriodicTimer implements Timer, Runnable {
        private final long intervalNanos;
        private final Runnable task;
        private volatile boolean cancelled;

        PeriodicTimer(long intervalNanos, Runnable task) {
            this.intervalNanos = intervalNanos;
            this.task = task;
        }

        void scheduleNextRun() {
            long delayNanos = intervalNanos - (System.nanoTime() - ORIGIN_NANOS) % intervalNanos;
            executor.schedule(this, delayNanos + (delayNanos < intervalNanos / 2 ? intervalNanos : 0), TimeUnit.NANOSECONDS);
        }

        @Override
        public void run() {
            if (!cancelled) {
                task.run();
                scheduleNextRun();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }

    private static Runnable reportFailure(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Thread thread = Thread.currentThread();
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
        };
    }
}
