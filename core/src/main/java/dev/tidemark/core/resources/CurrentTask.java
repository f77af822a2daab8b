package dev.tidemark.core.resources;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The task that {@link ThreadResources} runs on the calling thread. It belongs to the thread, as the interrupt status
 * does, because codecs that Lucene instantiates must yield too. Confined to that thread.
 */
public final class CurrentTask implements AutoCloseable {
    /** Reading a thread's CPU time is a system call, which at every quantum took 0.8% of a busy node's CPU. */
    private static final int QUANTA_PER_CPU_SAMPLE = 16;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<@Nullable CurrentTask> INSTANCE = new ThreadLocal<>();

    private final CpuScheduler.Task task;
    private final @Nullable CurrentTask enclosingTask = INSTANCE.get();
    private long quantumEndNanos = System.nanoTime() + CpuScheduler.QUANTUM_NANOS;
    private long recordedCpuNanos = THREADS.getCurrentThreadCpuTime();
    private int quantumCount;

    CurrentTask(CpuScheduler.Task task) {
        this.task = task;
        INSTANCE.set(this);
        if (task.isYielding()) {
            endQuantum();
        } else {
            task.beginQuantum(0);
        }
    }

    /**
     * Lets work of a higher priority run, if the calling thread's task has used its quantum. Call it at least every 0.1
     * ms, and never under a lock that another shard needs. It does nothing outside a task.
     */
    public static void yieldCpu() {
        CurrentTask current = INSTANCE.get();
        if (current != null && System.nanoTime() - current.quantumEndNanos >= 0) {
            current.endQuantum();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void endQuantum() {
        if (++quantumCount % QUANTA_PER_CPU_SAMPLE == 0) {
            recordCpuTime();
        }
        long startNanos = System.nanoTime();
        long sleepNanos = task.endQuantum();
        if (sleepNanos == CpuScheduler.Task.YIELD) {
            Thread.yield();
        } else if (sleepNanos > 0) {
            LockSupport.parkNanos(sleepNanos);
        }
        long nowNanos = System.nanoTime();
        quantumEndNanos = nowNanos + task.beginQuantum(nowNanos - startNanos);
    }

    private void recordCpuTime() {
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        task.recordCpuTime(cpuNanos - recordedCpuNanos);
        recordedCpuNanos = cpuNanos;
    }

    @Override
    public void close() {
        INSTANCE.set(enclosingTask);
        recordCpuTime();
        task.close();
    }
}
