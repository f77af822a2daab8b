package dev.tidemark.index.runtime;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the cores of an index node among the {@link WorkClass}es (I7). It is cooperative: long loops call {@link
 * #yieldCpu}, where a task of a yielding class releases its core after each quantum. All threads keep the kernel's
 * normal priority, so none starves while it holds a lock that another shard needs, and a running task changes its class
 * at a cutover. See journal/cpu-scheduler.md. Thread-safe.
 */
public final class CpuScheduler implements ShardScheduler, TaskRunner, AutoCloseable {
    /** The time for which a yielding task delays a thread that becomes runnable on its core. */
    private static final long QUANTUM_NANOS = 250_000;

    /** The minimum shares of the node's cores. The tasks of a class divide its share. */
    private static final double MAINTENANCE_SHARE = 1.0 / 16;

    private static final double BACKGROUND_SHARE = 1.0 / 8;

    /** The share of throttled work until the {@link StarvationTimer} expires. Its tasks must not time out, or hold locks for long. */
    private static final double THROTTLED_SHARE = 1.0 / 32;

    /** The share of background work while it falls behind the live stream. A generation that stays behind never serves. */
    private static final double LAGGING_BACKGROUND_SHARE = 1.0 / 2;

    /** A live step that takes longer than two ticks falls behind. */
    private static final long LAGGING_STEP_NANOS = Duration.ofMillis(200).toNanos();

    /** One thread applies the records of a shard, and may need most of a core. Other yielding tasks wait at least as long as they run. */
    private static final double MIN_LAGGING_WAIT_RATIO = 1.0 / 8;

    /** A longer wait, such as a pause of the process, does not lengthen the next quantum further. */
    private static final long MAX_QUANTUM_NANOS = 20 * QUANTUM_NANOS;

    /**
     * Background work pauses for the first part of each cycle of a congestion. One that outlasts the pause is not its effect, and
     * must not stop a rebuild. The next cycle tests that again.
     */
    private static final long CONGESTION_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long CONGESTION_CYCLE_NANOS = 3 * CONGESTION_PAUSE_NANOS;

    /** A paused task runs one quantum after this time, so that a peer's short request does not time out. */
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

    private static final int STORAGE_THREAD_COUNT = 8;

    /** A replica that catches up runs steps of seconds. The other replicas must not wait for its thread. */
    private static final int APPLY_THREADS_PER_CORE = 4;

    /** Reading a thread's CPU time is a system call, which at every quantum took 0.8% of a busy node's CPU. */
    private static final int QUANTA_PER_CPU_SAMPLE = 16;

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(30);
    private static final Logger LOG = LoggerFactory.getLogger(CpuScheduler.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<@Nullable RunningTask> CURRENT_TASK = new ThreadLocal<>();

    private enum TaskKind {
        LIVE_STEP,
        LARGE_MERGE,
        OTHER
    }

    private final int coreCount;
    private final ReadQueue readQueue;
    private final Map<WorkClass, Counter> cpuCounters = new EnumMap<>(WorkClass.class);

    /** In the order of priority within a class: newest first, and then the large merges. */
    private final Deque<RunningTask> runningTasks = new ConcurrentLinkedDeque<>();

    private final List<ThreadPoolExecutor> pools = new ArrayList<>();
    private final IndexExecutors servingPools;
    private final IndexExecutors backgroundPools;
    /** The steps of serving shards that are submitted and not finished. */
    private final AtomicInteger pendingStepCount = new AtomicInteger();

    private volatile Set<ShardId> backgroundShards = Set.of();
    private volatile Set<ShardId> blockingShards = Set.of();

    private volatile Runnable quantumListener = () -> {};
    private final StarvationTimer starvationTimer = new StarvationTimer();

    /** Whether searches were delayed for over a tenth of the last {@link #SAMPLE_INTERVAL}. */
    private volatile boolean saturated;

    // Confined to the loop.
    private double sampledCpuSeconds;
    private double sampledDelayedSeconds;
    private double loggedCpuSeconds;
    private double loggedSuspendedSeconds;

    public CpuScheduler(EventLoop loop, int coreCount, ReadQueue.Limits readLimits, MeterRegistry metrics) {
        this.coreCount = coreCount;
        for (WorkClass workClass : WorkClass.values()) {
            cpuCounters.put(
                    workClass,
                    Counter.builder("tidemark.index.cpu")
                            .baseUnit("seconds")
                            .tag("class", workClass.name().toLowerCase(Locale.ROOT))
                            .register(metrics));
        }
        servingPools = new IndexExecutors(
                createFixedPool("index-apply-", APPLY_THREADS_PER_CORE * coreCount),
                createFixedPool("index-backfill-", coreCount),
                createFixedPool("index-storage-", STORAGE_THREAD_COUNT));
        // A shard that starts to serve must not find its next task queued behind throttled ones.
        Executor unboundedPool = createCachedPool("index-background-");
        backgroundPools =
                new IndexExecutors(unboundedPool, createFixedPool("index-rebuild-", coreCount), unboundedPool);
        // A cached pool wakes the thread that ran last, whose processor caches are the warmest.
        Executor searchPool = createCachedPool("search-");
        readQueue = new ReadQueue(
                loop,
                readLimits,
                createExecutor(TaskKind.OTHER, null, () -> WorkClass.SEARCH, searchPool, searchPool),
                this::countApplyTasks,
                metrics.timer("tidemark.search.queue.delay"));
        Gauge.builder("tidemark.search.queue.size", readQueue, ReadQueue::getQueueSize)
                .register(metrics);
        FunctionCounter.builder("tidemark.index.background.suspended", readQueue, ReadQueue::getDelayedSeconds)
                .baseUnit("seconds")
                .register(metrics);
        loop.schedulePeriodically(SAMPLE_INTERVAL, this::sampleShares);
        loop.schedulePeriodically(LOG_INTERVAL, this::logBackgroundShare);
    }

    /**
     * Lets work of a higher priority run, if the calling thread's task has used its quantum. Call it at least every 0.1
     * ms, and never under a lock that another shard needs. It does nothing outside a task.
     */
    public static void yieldCpu() {
        RunningTask task = CURRENT_TASK.get();
        if (task != null && System.nanoTime() - task.quantumEndNanos >= 0) {
            task.endQuantum();
        }
    }

    /** Runs {@code listener}, which must not block, on each task's thread at its start and before each further quantum. */
    public void setQuantumListener(Runnable listener) {
        quantumListener = listener;
    }

    public ReadQueue getReadQueue() {
        return readQueue;
    }

    /** Returns the executor for file operations that belong to no shard. */
    public Executor getStorageExecutor() {
        return createExecutor(TaskKind.OTHER, null, () -> WorkClass.STORAGE, servingPools.disk(), servingPools.disk());
    }

    @Override
    public IndexExecutors getExecutors(ShardId shard) {
        return new IndexExecutors(
                createExecutor(
                        TaskKind.LIVE_STEP,
                        shard,
                        () -> classifyWork(shard, WorkClass.APPLY),
                        servingPools.live(),
                        backgroundPools.live()),
                createExecutor(
                        TaskKind.OTHER,
                        shard,
                        () -> classifyWork(shard, WorkClass.MAINTENANCE),
                        servingPools.bulk(),
                        backgroundPools.bulk()),
                createExecutor(
                        TaskKind.OTHER,
                        shard,
                        () -> classifyWork(shard, WorkClass.STORAGE),
                        servingPools.disk(),
                        backgroundPools.disk()));
    }

    @Override
    public Executor getScanExecutor() {
        return createExecutor(
                TaskKind.OTHER, null, () -> WorkClass.BACKGROUND, backgroundPools.bulk(), backgroundPools.bulk());
    }

    @Override
    public void setBackgroundShards(Set<ShardId> shards) {
        backgroundShards = shards;
    }

    @Override
    public void setBlockingShards(Set<ShardId> shards) {
        blockingShards = shards;
    }

    @Override
    public void runTask(ShardId shard, WorkClass servingClass, TaskScope.Action action) throws IOException {
        try (RunningTask _ = startTask(TaskKind.OTHER, shard, () -> classifyWork(shard, servingClass))) {
            action.run();
        }
    }

    @Override
    public void runLargeMerge(ShardId shard, TaskScope.Action action) throws IOException {
        try (RunningTask _ = startTask(TaskKind.LARGE_MERGE, shard, () -> classifyWork(shard, WorkClass.MAINTENANCE))) {
            action.run();
        }
    }

    @Override
    public boolean isBackground(ShardId shard) {
        return backgroundShards.contains(shard);
    }

    /** Lets the submitted tasks finish, and discards later ones. */
    @Override
    public void close() {
        pools.forEach(ThreadPoolExecutor::shutdown);
    }

    static boolean isPauseDue(long congestionNanos) {
        return congestionNanos > 0 && congestionNanos % CONGESTION_CYCLE_NANOS < CONGESTION_PAUSE_NANOS;
    }

    private WorkClass classifyWork(ShardId shard, WorkClass servingClass) {
        return isBackground(shard) ? WorkClass.BACKGROUND : servingClass;
    }

    private Executor createExecutor(
            TaskKind kind,
            @Nullable ShardId shard,
            Supplier<WorkClass> classifier,
            Executor servingPool,
            Executor backgroundPool) {
        return action -> {
            WorkClass workClass = classifier.get();
            int stepCount = workClass == WorkClass.APPLY ? 1 : 0;
            pendingStepCount.addAndGet(stepCount);
            (workClass == WorkClass.BACKGROUND ? backgroundPool : servingPool).execute(() -> {
                try (RunningTask _ = startTask(kind, shard, classifier)) {
                    action.run();
                } finally {
                    pendingStepCount.addAndGet(-stepCount);
                }
            });
        };
    }

    private RunningTask startTask(TaskKind kind, @Nullable ShardId shard, Supplier<WorkClass> classifier) {
        RunningTask task = new RunningTask(
                kind, () -> shard != null && blockingShards.contains(shard) ? WorkClass.APPLY : classifier.get());
        if (kind == TaskKind.LARGE_MERGE) {
            runningTasks.addLast(task);
        } else {
            runningTasks.addFirst(task);
        }
        CURRENT_TASK.set(task);
        if (task.workClass.isYielding()) {
            task.endQuantum();
        }
        quantumListener.run();
        return task;
    }

    private double getCpuSeconds(WorkClass workClass) {
        return Objects.requireNonNull(cpuCounters.get(workClass)).count();
    }

    private void sampleShares() {
        double seconds = SAMPLE_INTERVAL.toSeconds();
        double cpuSeconds = getCpuSeconds(WorkClass.BACKGROUND) + getCpuSeconds(WorkClass.MAINTENANCE);
        double delayedSeconds = readQueue.getDelayedSeconds();
        saturated = delayedSeconds - sampledDelayedSeconds > seconds / 10;
        starvationTimer.recordInterval(
                seconds,
                delayedSeconds - sampledDelayedSeconds,
                (cpuSeconds - sampledCpuSeconds) / (seconds * coreCount * BACKGROUND_SHARE));
        sampledCpuSeconds = cpuSeconds;
        sampledDelayedSeconds = delayedSeconds;
    }

    private void logBackgroundShare() {
        double cpuSeconds = getCpuSeconds(WorkClass.BACKGROUND);
        double suspendedSeconds = readQueue.getDelayedSeconds();
        if (!backgroundShards.isEmpty()) {
            LOG.info(
                    "Background work has used {}% of a core, and queued searches have held it to its minimum share for {}% of the time",
                    Math.round(100 * (cpuSeconds - loggedCpuSeconds) / LOG_INTERVAL.toSeconds()),
                    Math.round(100 * (suspendedSeconds - loggedSuspendedSeconds) / LOG_INTERVAL.toSeconds()));
        }
        loggedCpuSeconds = cpuSeconds;
        loggedSuspendedSeconds = suspendedSeconds;
    }

    private int countApplyTasks() {
        int count = 0;
        for (RunningTask task : runningTasks) {
            count += task.workClass == WorkClass.APPLY && task.isRunnable() ? 1 : 0;
        }
        return count;
    }

    /** The callers bound the queue: one step per subscription, one window of chunks, a few file tasks per replica. */
    private Executor createFixedPool(String namePrefix, int threadCount) {
        return registerPool(
                namePrefix,
                new ThreadPoolExecutor(threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>()));
    }

    private Executor createCachedPool(String namePrefix) {
        return registerPool(
                namePrefix,
                new ThreadPoolExecutor(0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>()));
    }

    private Executor registerPool(String namePrefix, ThreadPoolExecutor pool) {
        pool.setThreadFactory(Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        pools.add(pool);
        return pool;
    }

    /** Confined to its thread, except for the volatile fields. */
    @SuppressWarnings("ThreadPriorityCheck")
    private final class RunningTask implements AutoCloseable {
        private final Thread thread = Thread.currentThread();
        private final long createdNanos = System.nanoTime();
        private final TaskKind kind;
        private final Supplier<WorkClass> classifier;
        private volatile WorkClass workClass;
        private volatile boolean waiting;
        private long quantumEndNanos = System.nanoTime() + QUANTUM_NANOS;
        private long recordedCpuNanos = THREADS.getCurrentThreadCpuTime();
        private int quantumCount;

        RunningTask(TaskKind kind, Supplier<WorkClass> classifier) {
            this.kind = kind;
            this.classifier = classifier;
            workClass = classifier.get();
        }

        /** Returns false while the task waits for a lock, for another task or for its next quantum. */
        boolean isRunnable() {
            return thread.getState() == Thread.State.RUNNABLE;
        }

        void endQuantum() {
            if (++quantumCount % QUANTA_PER_CPU_SAMPLE == 0) {
                recordCpuTime();
            }
            workClass = classifier.get();
            if (workClass == WorkClass.SEARCH && pendingStepCount.get() > 0) {
                Thread.yield();
            }
            long quantumNanos = QUANTUM_NANOS;
            if (isPaused()) {
                awaitPauseEnd();
            } else if (workClass.isYielding()) {
                quantumNanos = awaitQuantum();
            } else if (workClass == WorkClass.APPLY && kind == TaskKind.OTHER) {
                quantumNanos = shareCore();
            }
            quantumEndNanos = System.nanoTime() + quantumNanos;
            quantumListener.run();
        }

        @Override
        public void close() {
            CURRENT_TASK.set(null);
            runningTasks.remove(this);
            recordCpuTime();
        }

        private boolean isPaused() {
            return workClass == WorkClass.BACKGROUND && isPauseDue(readQueue.getCongestionNanos());
        }

        private void awaitPauseEnd() {
            long startNanos = System.nanoTime();
            waiting = true;
            while (isPaused() && System.nanoTime() - startNanos < MAX_PAUSE_NANOS) {
                LockSupport.parkNanos(MAX_QUANTUM_NANOS);
                workClass = classifier.get();
            }
            waiting = false;
        }

        /**
         * Sleeps if tasks of a higher priority need every core of this node, as delayed searches do against background work
         * and large merges. Otherwise it yields to whatever the kernel has queued on this core. Returns the quantum that
         * keeps the task's class at its minimum share.
         */
        private long awaitQuantum() {
            long startNanos = System.nanoTime();
            boolean background = workClass == WorkClass.BACKGROUND;
            boolean lagging = false;
            boolean hasRebuildTask = false;
            int precedingCount = 0;
            int sameClassCount = 0;
            boolean preceding = true;
            for (RunningTask task : runningTasks) {
                preceding &= !task.equals(this);
                boolean runnable = task.isRunnable();
                int order = task.workClass.compareTo(workClass);
                precedingCount += runnable && (order < 0 || (order == 0 && preceding)) ? 1 : 0;
                boolean competing = order == 0 && (runnable || task.waiting);
                sameClassCount += competing ? 1 : 0;
                hasRebuildTask |= task.workClass == WorkClass.BACKGROUND && (runnable || task.waiting);
                // A step that waits for a flush or for the writer's lock counts too, so the whole class gets the share.
                lagging |= background
                        && order == 0
                        && task.kind == TaskKind.LIVE_STEP
                        && startNanos - task.createdNanos > LAGGING_STEP_NANOS;
            }
            boolean starved = starvationTimer.hasExpired();
            if (kind == TaskKind.LARGE_MERGE && saturated && !background && hasRebuildTask && !starved) {
                // The node has too little CPU for both, and the rebuild replaces this generation.
                LockSupport.parkNanos(MAX_QUANTUM_NANOS);
                return QUANTUM_NANOS;
            }
            boolean delaysSearches = (background || kind == TaskKind.LARGE_MERGE) && readQueue.isDelayed();
            boolean throttled = delaysSearches && !starved;
            lagging &= !throttled;
            double share = lagging ? LAGGING_BACKGROUND_SHARE : background ? BACKGROUND_SHARE : MAINTENANCE_SHARE;
            share = throttled ? THROTTLED_SHARE : share;
            double waitRatio = Math.max(lagging ? MIN_LAGGING_WAIT_RATIO : 1, sameClassCount / (coreCount * share) - 1);
            if (precedingCount >= coreCount || delaysSearches) {
                waiting = true;
                LockSupport.parkNanos((long) (waitRatio * QUANTUM_NANOS));
                waiting = false;
            } else {
                Thread.yield();
            }
            return Math.clamp(
                    (long) ((double) (System.nanoTime() - startNanos) / waitRatio), QUANTUM_NANOS, MAX_QUANTUM_NANOS);
        }

        /**
         * A search yields to any thread, so a flush or merge must not keep the core for a whole time slice. Returns a quantum
         * as long as the wait, which leaves it half of the core beside threads that do not yield.
         */
        private static long shareCore() {
            long startNanos = System.nanoTime();
            Thread.yield();
            return Math.clamp(System.nanoTime() - startNanos, QUANTUM_NANOS, MAX_QUANTUM_NANOS);
        }

        private void recordCpuTime() {
            long cpuNanos = THREADS.getCurrentThreadCpuTime();
            Objects.requireNonNull(cpuCounters.get(workClass)).increment((double) (cpuNanos - recordedCpuNanos) / 1e9);
            recordedCpuNanos = cpuNanos;
        }
    }
}
