package dev.tidemark.index.runtime;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Starts bulk tasks in order, within the CPU limit of a {@link BulkCpuController}. A task is charged its thread's CPU
 * time when it ends. The flushes and merges of a backfill have threads of their own, and take turns with the tasks
 * through a {@link Throttle}. The callers bound the queue. Thread-safe; the state is confined to the event loop.
 */
public final class BulkExecutor implements Executor {
    private static final Duration TIMER_INTERVAL = Duration.ofMillis(20);
    private static final long CONTROL_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    /**
     * The CPU time of one turn of a throttled thread: more than the flush of a chunk needs, so that flushes keep up.
     */
    private static final long TURN_NANOS = Duration.ofMillis(30).toNanos();

    /** Ends the wait if the event loop has stopped. */
    private static final long MAX_TURN_WAIT_SECONDS = 2;

    private static final double BURST_NANOS = 1e8;
    private static final double NANOS_PER_SECOND = 1e9;

    /** The delays of the work that has priority. Called on the event loop, and only while there are bulk tasks. */
    public interface LiveDelays {
        /** Starts one measurement of the time that a search waits. */
        void startSearchProbe();

        /** Returns the mean of those measurements since the last call. */
        long pollSearchWaitNanos();

        /** Returns the longest apply delay of a serving shard since the last call. */
        long pollApplyDelayNanos();
    }

    /** Limits the CPU time of one thread, which creates it and then calls it every few milliseconds. */
    public interface Throttle {
        void awaitTurn();
    }

    /** A task, or the start of a turn, which takes no thread of the pools. */
    private record Entry(Runnable action, boolean isTurn) {}

    /**
     * The threads of the tasks. The guaranteed share runs at normal priority: a thread of low priority beside ten
     * runnable ones gets a hundredth of a core, and meanwhile holds locks for which live work waits.
     */
    public record Pools(Executor normalPriority, Executor lowPriority) {}

    private final EventLoop loop;
    private final Pools pools;
    private final LiveDelays delays;
    private final DoubleSupplier headroomCores;
    private final LongSupplier threadCpuNanos;
    private final BulkCpuController controller;
    private final Queue<Entry> queue = new ArrayDeque<>();
    private int runningCount;
    private boolean timerScheduled;
    private double budgetNanos;
    private long refillNanos;
    private long intervalStartNanos;
    private long intervalCpuNanos;

    /**
     * {@code threadCpuNanos} returns the CPU time of the calling thread; {@code headroomCores} is a {@link
     * CpuHeadroom}.
     */
    public BulkExecutor(
            EventLoop loop,
            Pools pools,
            int coreCount,
            LiveDelays delays,
            DoubleSupplier headroomCores,
            LongSupplier threadCpuNanos) {
        this.loop = loop;
        this.pools = pools;
        this.delays = delays;
        this.headroomCores = headroomCores;
        this.threadCpuNanos = threadCpuNanos;
        controller = new BulkCpuController(coreCount);
        refillNanos = loop.getNanoTime();
        intervalStartNanos = refillNanos;
    }

    /** Returns the cores that bulk tasks may use. On another thread than the loop's, the value may be outdated. */
    public double getLimitCores() {
        return controller.getLimitCores();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> {
            queue.add(new Entry(task, false));
            startTasks();
        });
    }

    public Throttle createThrottle() {
        long[] turnStartCpuNanos = {threadCpuNanos.getAsLong()};
        return () -> {
            long cpuNanos = threadCpuNanos.getAsLong() - turnStartCpuNanos[0];
            if (cpuNanos >= TURN_NANOS) {
                turnStartCpuNanos[0] += cpuNanos;
                requestTurn(cpuNanos)
                        .completeOnTimeout(null, MAX_TURN_WAIT_SECONDS, TimeUnit.SECONDS)
                        .join();
            }
        };
    }

    /** Charges the {@code cpuNanos} of the last turn, and returns the start of the next. */
    CompletableFuture<Void> requestTurn(long cpuNanos) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        loop.execute(() -> {
            queue.add(new Entry(() -> turn.complete(null), true));
            chargeCpuTime(cpuNanos);
        });
        return turn;
    }

    private void chargeCpuTime(long cpuNanos) {
        budgetNanos -= (double) cpuNanos;
        intervalCpuNanos += cpuNanos;
        startTasks();
    }

    private void startTasks() {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - intervalStartNanos >= CONTROL_INTERVAL_NANOS) {
            closeInterval(nowNanos);
        }
        double limitCores = getLimitCores();
        budgetNanos = Math.min(limitCores * BURST_NANOS, budgetNanos + limitCores * (double) (nowNanos - refillNanos));
        refillNanos = nowNanos;
        // One more thread than cores, because a task also waits for locks, the disk and a core.
        for (Iterator<Entry> entries = queue.iterator(); entries.hasNext() && budgetNanos >= 0; ) {
            Entry entry = entries.next();
            // The running tasks may be waiting for a flush, so its turn must not wait for them.
            if (entry.isTurn()) {
                entries.remove();
                entry.action().run();
            } else if (runningCount < limitCores + 1) {
                entries.remove();
                startTask(entry.action());
            }
        }
        if (!timerScheduled && (runningCount > 0 || !queue.isEmpty())) {
            timerScheduled = true;
            loop.schedule(TIMER_INTERVAL, () -> {
                timerScheduled = false;
                delays.startSearchProbe();
                startTasks();
            });
        }
    }

    private void startTask(Runnable task) {
        runningCount++;
        Executor pool = controller.isAtGuarantee() ? pools.normalPriority() : pools.lowPriority();
        pool.execute(() -> {
            long startCpuNanos = threadCpuNanos.getAsLong();
            try {
                task.run();
            } finally {
                long cpuNanos = threadCpuNanos.getAsLong() - startCpuNanos;
                loop.execute(() -> {
                    runningCount--;
                    chargeCpuTime(cpuNanos);
                });
            }
        });
    }

    private void closeInterval(long nowNanos) {
        double elapsedNanos = (double) (nowNanos - intervalStartNanos);
        controller.addSample(new BulkCpuController.Sample(
                elapsedNanos / NANOS_PER_SECOND,
                intervalCpuNanos / elapsedNanos,
                headroomCores.getAsDouble(),
                delays.pollApplyDelayNanos() / NANOS_PER_SECOND,
                delays.pollSearchWaitNanos() / NANOS_PER_SECOND));
        intervalStartNanos = nowNanos;
        intervalCpuNanos = 0;
    }
}
