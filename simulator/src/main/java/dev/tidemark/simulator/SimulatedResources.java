package dev.tidemark.simulator;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.CpuScheduler;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.core.resources.ReadQueue;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.simulator.SimulatedCpu.SimulatedThread;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * The resources of a simulated node: the real scheduling, shedding and memory accounting, on virtual time. A task takes
 * effect in one event, and then occupies the modelled cores for the time that it has passed to {@link #consumeCpu}. A read
 * completes after that time. The sizes of the thread pools are not modelled.
 */
public final class SimulatedResources implements NodeResources {
    public static final int DEFAULT_CORE_COUNT = 4;

    private static final long HEAP_BYTES = 4L << 30;
    private static final long NATIVE_BYTES = 12L << 30;

    private final SimulatedCpu cpu;
    private final CpuScheduler scheduler;
    private final NodeMemory memory;
    private final Map<WorkClass, Executor> dispatchers = new EnumMap<>(WorkClass.class);
    private long consumedNanos;

    public SimulatedResources(
            EventLoop loop, Collection<Role> roles, Settings settings, MeterRegistry metrics, int coreCount) {
        cpu = new SimulatedCpu(loop, coreCount);
        scheduler = new CpuScheduler(loop, coreCount, settings, new SearchThreads(), metrics);
        memory = new NodeMemory(
                loop,
                roles,
                new MemoryPool.Capacity(HeapBudget.computeBudget(HEAP_BYTES, roles), NATIVE_BYTES, settings),
                new HeapPressure(HEAP_BYTES, loop::getNanoTime),
                metrics);
    }

    /**
     * Lets {@code dispatcher} decide when the tasks of {@code workClass} take effect, for example after a random delay or
     * once a disk resumes. The CPU time that they consume follows.
     */
    public void setDispatcher(WorkClass workClass, Executor dispatcher) {
        dispatchers.put(workClass, dispatcher);
    }

    /** Adds {@code cpuTime} to the cost of the running task or read. */
    public void consumeCpu(Duration cpuTime) {
        consumedNanos += cpuTime.toNanos();
    }

    @Override
    public void submitTask(WorkClass workClass, @Nullable ShardId shard, Runnable task) {
        Executor dispatcher = dispatchers.get(workClass);
        if (dispatcher != null) {
            dispatcher.execute(() -> occupyCpu(workClass, shard, measureCpuNanos(task)));
        } else {
            SimulatedThread thread = cpu.createThread(scheduler.createTask(workClass, shard));
            thread.start(() -> thread.compute(measureCpuNanos(task), thread::exit));
        }
    }

    /** The CPU time counts for the calling task. */
    @Override
    public void runTask(WorkClass workClass, @Nullable ShardId shard, IORunnable task) throws IOException {
        task.run();
    }

    @Override
    public CpuScheduler getScheduler() {
        return scheduler;
    }

    @Override
    public NodeMemory getMemory() {
        return memory;
    }

    private void occupyCpu(WorkClass workClass, @Nullable ShardId shard, long cpuNanos) {
        if (cpuNanos > 0) {
            SimulatedThread thread = cpu.createThread(scheduler.createTask(workClass, shard));
            thread.start(() -> thread.compute(cpuNanos, thread::exit));
        }
    }

    private long measureCpuNanos(Runnable task) {
        consumedNanos = 0;
        task.run();
        return consumedNanos;
    }

    private final class SearchThreads implements ReadQueue.Threads {
        @Override
        public void startWorker(ReadQueue.Worker worker) {
            SimulatedThread thread = cpu.createThread(scheduler.createTask(WorkClass.SEARCH, null));
            thread.start(() -> executeNextRead(worker, thread));
        }

        @Override
        public void execute(Runnable task) {
            submitTask(WorkClass.SEARCH, task);
        }

        private void executeNextRead(ReadQueue.Worker worker, SimulatedThread thread) {
            consumedNanos = 0;
            if (worker.executeNextRead()) {
                thread.compute(consumedNanos, () -> {
                    worker.finishRead();
                    executeNextRead(worker, thread);
                });
            } else {
                thread.exit();
            }
        }
    }
}
