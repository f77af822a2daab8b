package dev.tidemark.transport.netty;

import dev.tidemark.core.runtime.Threads;
import dev.tidemark.core.settings.LivenessTimeouts;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a blocked thread of the transport or of a watched loop, and suspends the control lane until that thread resumes. The other nodes then
 * treat this one as paused, instead of trusting its heartbeats. Time is counted in checks, so a pause of the process
 * counts as one. Thread-safe.
 */
final class ThreadWatchdog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadWatchdog.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private final Connections.Threads threads;
    private final Thread thread;
    private final List<Probe> probes = new CopyOnWriteArrayList<>();
    private volatile @Nullable Future<?> overdueTask;

    ThreadWatchdog(Connections.Threads threads, int timerScale) {
        this.threads = threads;
        threads.control().forEach(executor -> probes.add(new Probe(executor, LivenessTimeouts.BLOCKED_THREAD_TIMEOUT)));
        threads.data().forEach(executor -> probes.add(new Probe(executor, LivenessTimeouts.BLOCKED_THREAD_TIMEOUT)));
        thread = Threads.startThread("transport-watchdog", () -> runChecks(CHECK_INTERVAL.multipliedBy(timerScale)));
    }

    void watchLoop(Executor loop) {
        probes.add(new Probe(loop, LivenessTimeouts.BLOCKED_LOOP_TIMEOUT));
    }

    boolean isBlocked() {
        Future<?> task = overdueTask;
        return task != null && !task.isDone();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runChecks(Duration interval) {
        try {
            while (true) {
                Thread.sleep(interval);
                for (Probe probe : probes) {
                    if (probe.pollBlocked() && !isBlocked()) {
                        suspendControlLane(probe);
                    }
                }
            }
        } catch (InterruptedException | RejectedExecutionException _) {
            // The transport has been closed.
        }
    }

    private void suspendControlLane(Probe probe) {
        CompletableFuture<?> task = probe.task;
        overdueTask = task;
        threads.control().execute(task::join);
        // Last, because the thread may be blocked in the same output.
        LOGGER.error(
                "Thread [{}] is blocked, and this node answers no other until it resumes: {}",
                probe.thread.getName(),
                Arrays.asList(probe.thread.getStackTrace()));
    }

    /** Keeps one empty task in the queue of {@code executor}. */
    private static final class Probe {
        private final Executor executor;
        private final Duration idleTimeout;
        private final Thread thread;
        private CompletableFuture<?> task;
        private long cpuNanos;
        private int pendingCount;
        private int idleCount;

        Probe(Executor executor, Duration idleTimeout) {
            this.executor = executor;
            this.idleTimeout = idleTimeout;
            CompletableFuture<Thread> firstTask = CompletableFuture.supplyAsync(Thread::currentThread, executor);
            thread = firstTask.join();
            task = firstTask;
        }

        /** An overloaded thread uses CPU time, and one that waits for a lock or for I/O does not. */
        boolean pollBlocked() {
            if (!thread.isAlive()) {
                task.complete(null);
                return false;
            }
            long previousCpuNanos = cpuNanos;
            cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
            if (task.isDone()) {
                task = CompletableFuture.runAsync(() -> {}, executor);
                pendingCount = 0;
                idleCount = 0;
                return false;
            }
            pendingCount++;
            idleCount = cpuNanos == previousCpuNanos || thread.getState() == Thread.State.BLOCKED ? idleCount + 1 : 0;
            return idleCount >= idleTimeout.dividedBy(CHECK_INTERVAL)
                    || pendingCount >= LivenessTimeouts.BUSY_THREAD_TIMEOUT.dividedBy(CHECK_INTERVAL);
        }
    }
}
