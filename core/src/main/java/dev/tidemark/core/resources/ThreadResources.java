package dev.tidemark.core.resources;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.core.runtime.Threads;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** The resources of a node process. It has no thread while it has no task. Thread-safe. */
public final class ThreadResources implements NodeResources, AutoCloseable {
    private static final int STORAGE_THREAD_COUNT = 8;

    /** A replica that catches up runs steps of seconds. The other replicas must not wait for its thread. */
    private static final int APPLY_THREADS_PER_CORE = 4;

    private final ThreadEventLoop loop;
    private final CpuScheduler scheduler;
    private final NodeMemory memory;

    // The callers bound the queues: one step per subscription, one window of chunks, a few file tasks per replica.
    private final ExecutorService applyPool;
    private final ExecutorService backfillPool;
    private final ExecutorService rebuildPool;
    private final ExecutorService storagePool = Threads.createPool("index-storage", STORAGE_THREAD_COUNT);

    /** A shard that starts to serve must not find its next task queued behind throttled ones. */
    private final ExecutorService backgroundPool = Threads.createCachedPool("index-background");

    /** A cached pool wakes the thread that ran last, whose processor caches are the warmest. */
    private final ExecutorService searchPool = Threads.createCachedPool("search");

    /** The cores and the heap that a node may use. */
    public record Machine(int coreCount, HeapBudget heap) {
        public static Machine ofProcess(Collection<Role> roles) {
            return new Machine(Runtime.getRuntime().availableProcessors(), HeapBudget.computeBudget(roles));
        }
    }

    /** Creates resources that use the whole process, and send each response by itself. */
    public ThreadResources(Collection<Role> roles, Settings settings, MeterRegistry metrics) {
        this(roles, settings, metrics, Machine.ofProcess(roles), Runnable::run);
    }

    /** {@code responseBatcher} runs the completions of several reads on the calling thread, and joins what they send. */
    public ThreadResources(
            Collection<Role> roles,
            Settings settings,
            MeterRegistry metrics,
            Machine machine,
            Executor responseBatcher) {
        int coreCount = machine.coreCount();
        loop = new ThreadEventLoop("resources", settings.get(CoreSettings.TIMER_SCALE));
        applyPool = Threads.createPool("index-apply", APPLY_THREADS_PER_CORE * coreCount);
        backfillPool = Threads.createPool("index-backfill", coreCount);
        rebuildPool = Threads.createPool("index-rebuild", coreCount);
        scheduler = new CpuScheduler(
                loop,
                coreCount,
                settings,
                new SearchThreads(responseBatcher),
                roles.contains(Role.INDEX) ? metrics : new CompositeMeterRegistry());
        memory = new NodeMemory(
                loop, roles, MemoryPool.Capacity.ofProcess(machine.heap(), settings), HeapPressure.PROCESS, metrics);
    }

    /** Creates the resources of an index node with default settings and no metrics, for work outside a node. */
    public static ThreadResources createStandalone() {
        return new ThreadResources(List.of(Role.INDEX), Settings.DEFAULTS, new CompositeMeterRegistry());
    }

    @Override
    public void submitTask(WorkClass workClass, @Nullable ShardId shard, Runnable task) {
        CpuScheduler.Task scheduledTask = scheduler.createTask(workClass, shard);
        selectThreads(workClass, scheduler.isBackground(shard)).execute(() -> {
            try (CurrentTask _ = startTask(scheduledTask)) {
                task.run();
            }
        });
    }

    @Override
    public void runTask(WorkClass workClass, @Nullable ShardId shard, IORunnable task) throws IOException {
        try (CurrentTask _ = startTask(scheduler.createTask(workClass, shard))) {
            task.run();
        }
    }

    @Override
    public CpuScheduler getScheduler() {
        return scheduler;
    }

    @Override
    public NodeMemory getMemory() {
        return memory;
    }

    /** Lets the submitted tasks finish. Later ones run only if they have a thread of their own, as a closing writer needs. */
    @Override
    public void close() {
        List.of(applyPool, backfillPool, rebuildPool, storagePool, backgroundPool, searchPool)
                .forEach(ExecutorService::shutdown);
        loop.close();
    }

    private Executor selectThreads(WorkClass workClass, boolean background) {
        return switch (workClass) {
            case APPLY -> background ? backgroundPool : applyPool;
            case STORAGE -> background ? backgroundPool : storagePool;
            case BACKFILL -> background ? rebuildPool : backfillPool;
            case REBUILD -> rebuildPool;
            case SEARCH -> searchPool;
            // A pooled thread would retain the buffers that Lucene and the analyzers keep per thread.
            case FLUSH, BLOCKING, MAINTENANCE, LARGE_MERGE ->
                task -> Threads.startThread(workClass.name().toLowerCase(Locale.ROOT), task);
        };
    }

    private static CurrentTask startTask(CpuScheduler.Task task) {
        Thread thread = Thread.currentThread();
        return new CurrentTask(task.start(() -> thread.getState() == Thread.State.RUNNABLE));
    }

    private final class SearchThreads implements ReadQueue.Threads {
        private final Executor responseBatcher;

        SearchThreads(Executor responseBatcher) {
            this.responseBatcher = responseBatcher;
        }

        @Override
        public void runCompletions(Runnable completions) {
            responseBatcher.execute(completions);
        }

        @Override
        public void startWorker(ReadQueue.Worker worker) {
            execute(() -> {
                while (worker.executeNextRead()) {
                    worker.finishRead();
                    CurrentTask.yieldCpu();
                }
            });
        }

        @Override
        public void execute(Runnable task) {
            submitTask(WorkClass.SEARCH, task);
        }
    }
}
