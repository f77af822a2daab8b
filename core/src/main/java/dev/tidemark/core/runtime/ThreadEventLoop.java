package dev.tidemark.core.runtime;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EventLoop} on one daemon thread. A task's exception goes to the thread's uncaught exception handler. Tasks
 * submitted after {@link #close} are discarded. The producers bound the queue: the transport limits undelivered
 * messages, and subscriptions have credits.
 */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private static final long ORIGIN_NANOS = System.nanoTime();

    private final ScheduledThreadPoolExecutor executor;
    private final int timerScale;

    /** Only a thread that has written it can find itself there, so it need not be volatile. */
    private @Nullable Thread loopThread;

    public ThreadEventLoop(String threadName) {
        this(threadName, 1);
    }

    public ThreadEventLoop(String threadName, int timerScale) {
        this.timerScale = timerScale;
        executor = Threads.createScheduledPool(threadName, 1);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(wrapTask(task));
    }

    @Override
    public boolean inEventLoop() {
        return Thread.currentThread().equals(loopThread);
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
        Future<?> future = executor.schedule(wrapTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Timer schedulePeriodically(Duration interval, Runnable task) {
        PeriodicTimer timer = new PeriodicTimer(timerScale * interval.toNanos(), wrapTask(task));
        timer.scheduleNextRun();
        return timer;
    }

    /** Does not interrupt the running task, because an interrupt closes the file channels that it uses. */
    @Override
    public void close() {
        executor.shutdown();
    }

    /**
     * Returns the time until the next multiple of {@code intervalNanos} that is at least half an interval away. Timers
     * of one process that use it share their wake-ups, and their messages to one peer share a write.
     */
    public static long computeAlignedDelay(long intervalNanos) {
        long delayNanos = intervalNanos - (System.nanoTime() - ORIGIN_NANOS) % intervalNanos;
        return delayNanos < intervalNanos / 2 ? delayNanos + intervalNanos : delayNanos;
    }

    private final class PeriodicTimer implements Timer, Runnable {
        private final long intervalNanos;
        private final Runnable task;
        private volatile boolean cancelled;

        PeriodicTimer(long intervalNanos, Runnable task) {
            this.intervalNanos = intervalNanos;
            this.task = task;
        }

        void scheduleNextRun() {
            executor.schedule(this, computeAlignedDelay(intervalNanos), TimeUnit.NANOSECONDS);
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

    private Runnable wrapTask(Runnable task) {
        return () -> {
            loopThread = Thread.currentThread();
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Thread thread = Thread.currentThread();
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
        };
    }
}
