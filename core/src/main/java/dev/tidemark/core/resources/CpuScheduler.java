package dev.tidemark.core.resources;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.core.settings.SearchSettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The policy that divides a node's cores among the {@link Priority priorities} (I7). It owns no thread. It is cooperative:
 * after each quantum, a task asks whether to continue, yield or sleep. All threads keep the kernel's normal priority, so
 * none starves while it holds a lock that another shard needs, and a running task changes its priority at a cutover. See
 * journal/cpu-scheduler.md and journal/node-resources.md. Thread-safe.
 */
public final class CpuScheduler {
    /** The time for which a yielding task delays a thread that becomes runnable on its core. */
    public static final long QUANTUM_NANOS = 250_000;

    /** A longer wait, such as a pause of the process, does not lengthen the next quantum further. */
    private static final long MAX_QUANTUM_NANOS = 20 * QUANTUM_NANOS;

    /** Even without a share, a task runs one quantum after this time, so that a peer's short request does not time out. */
    private static final long MAX_SLEEP_NANOS = Duration.ofMillis(100).toNanos();

    private static final double MAINTENANCE_RATIO = 1.0 / 16;

    /** The least ratio of background work that falls behind the live stream, unless searches are delayed. */
    private static final double LAGGING_BACKGROUND_RATIO = 1.0 / 2;

    /** A live step that takes longer than two ticks falls behind. */
    private static final long LAGGING_STEP_NANOS = Duration.ofMillis(200).toNanos();

    /** The most of a core that a minimum share gives one task. A task that is entitled to a whole core would never yield. */
    private static final double MAX_MAINTENANCE_CORES_PER_TASK = 1.0 / 2;

    private static final double MAX_BACKGROUND_CORES_PER_TASK = 7.0 / 8;

    /** The deficit of a {@link CpuShare} from which its tasks keep their cores. */
    private static final double STARVATION_DEFICIT = 0.5;

    private final EventLoop loop;
    private final int coreCount;
    private final double configuredRebuildRatio;
    private final ReadQueue readQueue;
    private final Map<Priority, Counter> cpuCounters = new EnumMap<>(Priority.class);
    private final CpuShare maintenanceShare;
    private final CpuShare backgroundShare;
    private final BackgroundLog backgroundLog;
    private final List<Runnable> quantumListeners = new CopyOnWriteArrayList<>();

    /** In the order of precedence within a priority: newest first, and then the large merges. */
    private final Deque<Task> runningTasks = new ConcurrentLinkedDeque<>();

    /** The tasks of {@link Priority#APPLY} that are submitted and not finished. */
    private final AtomicInteger pendingStepCount = new AtomicInteger();

    private volatile Set<ShardId> backgroundShards = Set.of();
    private volatile Set<ShardId> blockingShards = Set.of();
    private volatile double rebuildRatio;

    public CpuScheduler(
            EventLoop loop, int coreCount, Settings settings, ReadQueue.Threads readThreads, MeterRegistry metrics) {
        this.loop = loop;
        this.coreCount = coreCount;
        configuredRebuildRatio = settings.get(IndexSettings.REBUILD_CPU_RATIO);
        rebuildRatio = configuredRebuildRatio;
        maintenanceShare = new CpuShare(coreCount, loop.getNanoTime());
        backgroundShare = new CpuShare(coreCount, loop.getNanoTime());
        for (Priority priority : Priority.values()) {
            cpuCounters.put(
                    priority,
                    Counter.builder("tidemark.index.cpu")
                            .baseUnit("seconds")
                            .tag("class", priority.name().toLowerCase(Locale.ROOT))
                            .register(metrics));
        }
        int threadCount = settings.get(SearchSettings.THREAD_COUNT);
        ReadQueue.Limits limits = new ReadQueue.Limits(
                threadCount > 0 ? threadCount : coreCount, settings.get(SearchSettings.QUEUE_SIZE));
        readQueue = new ReadQueue(loop, limits, readThreads, this::countReservedCores, metrics);
        backgroundLog = new BackgroundLog(readQueue::getDelayedSeconds, loop.getNanoTime());
    }

    public int getCoreCount() {
        return coreCount;
    }

    public ReadQueue getReadQueue() {
        return readQueue;
    }

    /** Runs {@code listener}, which must not block, on each task's thread before each of its quanta. */
    public void addQuantumListener(Runnable listener) {
        quantumListeners.add(listener);
    }

    /** Applies the run-time settings of a catalog, which take precedence over the node's. */
    public void applySettings(Settings catalogSettings) {
        rebuildRatio = catalogSettings.getOrDefault(IndexSettings.REBUILD_CPU_RATIO, configuredRebuildRatio);
    }

    /** Returns the current value of {@code rebuild.cpu_ratio}. */
    public double getRebuildRatio() {
        return rebuildRatio;
    }

    /** Replaces the set of shards whose generation does not serve. It also applies to their running tasks. */
    public void setBackgroundShards(Set<ShardId> shards) {
        backgroundShards = shards;
    }

    public boolean isBackground(@Nullable ShardId shard) {
        return shard != null && backgroundShards.contains(shard);
    }

    /** Replaces the set of shards for which a live record waits. Their tasks do not yield meanwhile. */
    public void setBlockingShards(Set<ShardId> shards) {
        blockingShards = shards;
    }

    public boolean isBlocking(@Nullable ShardId shard) {
        return shard != null && blockingShards.contains(shard);
    }

    /** Announces a task, which its thread must start and close. */
    public Task createTask(WorkClass workClass, @Nullable ShardId shard) {
        return new Task(workClass, shard);
    }

    /**
     * Returns the cores that a backlog of reads must leave: those of the live stream, up to half, and those of the
     * rebuild's share.
     */
    private int countReservedCores(int workerCount) {
        int applyCount = 0;
        int backgroundCount = 0;
        for (Task task : runningTasks) {
            applyCount += task.priority == Priority.APPLY && task.isRunnable() ? 1 : 0;
            backgroundCount += task.priority == Priority.BACKGROUND && task.isActive() ? 1 : 0;
        }
        return Math.min(applyCount, workerCount / 2) + Math.min(backgroundCount, (int) (rebuildRatio * workerCount));
    }

    /** Confined to its thread once it has started, except for the volatile fields. */
    public final class Task {
        /** The results of {@link #endQuantum} other than a duration. */
        public static final long CONTINUE = 0;

        public static final long YIELD = -1;

        private final WorkClass workClass;
        private final @Nullable ShardId shard;
        private final boolean pendingStep;
        private BooleanSupplier runnable = () -> false;
        private long startNanos;
        private volatile Priority priority;
        private volatile boolean sleeping;

        private Task(WorkClass workClass, @Nullable ShardId shard) {
            this.workClass = workClass;
            this.shard = shard;
            priority = computePriority();
            pendingStep = workClass == WorkClass.APPLY && priority == Priority.APPLY;
            if (pendingStep) {
                pendingStepCount.incrementAndGet();
            }
        }

        /** {@code isRunnable} returns false while the task's thread sleeps, or waits for a lock or for another task. */
        public Task start(BooleanSupplier isRunnable) {
            runnable = isRunnable;
            startNanos = loop.getNanoTime();
            priority = computePriority();
            if (workClass == WorkClass.LARGE_MERGE) {
                runningTasks.addLast(this);
            } else {
                runningTasks.addFirst(this);
            }
            return this;
        }

        /** Returns whether the task can be told to sleep. Such a task ends a quantum before it begins its first. */
        public boolean isYielding() {
            return priority.isYielding();
        }

        /** Returns {@link #CONTINUE}, {@link #YIELD} to any thread that waits for this core, or the nanoseconds to sleep. */
        public long endQuantum() {
            priority = computePriority();
            if (priority.isYielding()) {
                long sleepNanos = computeSleepNanos();
                sleeping = sleepNanos > 0;
                return sleepNanos;
            }
            return sharesCore() || (priority == Priority.SEARCH && pendingStepCount.get() > 0) ? YIELD : CONTINUE;
        }

        /** Returns the length of the quantum that follows a wait of {@code waitedNanos}. */
        public long beginQuantum(long waitedNanos) {
            sleeping = false;
            quantumListeners.forEach(Runnable::run);
            // A quantum as long as the wait leaves it half of the core beside threads that do not yield.
            return sharesCore() ? Math.clamp(waitedNanos, QUANTUM_NANOS, MAX_QUANTUM_NANOS) : QUANTUM_NANOS;
        }

        public void recordCpuTime(long cpuNanos) {
            Objects.requireNonNull(cpuCounters.get(priority)).increment((double) cpuNanos / 1e9);
            if (priority.isYielding()) {
                getShare().recordCpuTime(cpuNanos);
            }
            if (priority == Priority.BACKGROUND) {
                backgroundLog.recordCpuTime(loop.getNanoTime(), cpuNanos);
            }
        }

        public void close() {
            runningTasks.remove(this);
            if (pendingStep) {
                pendingStepCount.decrementAndGet();
            }
        }

        private Priority computePriority() {
            if (isBlocking(shard)) {
                return Priority.APPLY;
            }
            return isBackground(shard) ? Priority.BACKGROUND : workClass.getPriority();
        }

        /** A search yields to any thread, so a flush or merge must not keep the core for a whole time slice. */
        private boolean sharesCore() {
            return priority == Priority.APPLY && workClass != WorkClass.APPLY;
        }

        private boolean isRunnable() {
            return runnable.getAsBoolean();
        }

        private boolean isActive() {
            return sleeping || isRunnable();
        }

        private CpuShare getShare() {
            return priority == Priority.BACKGROUND ? backgroundShare : maintenanceShare;
        }

        /**
         * The task sleeps if tasks of a higher priority need every core, as delayed searches do against background work and
         * large merges, and if its priority has had its minimum share.
         */
        private long computeSleepNanos() {
            long nowNanos = loop.getNanoTime();
            boolean background = priority == Priority.BACKGROUND;
            boolean lagging = false;
            int precedingCount = 0;
            int peerCount = 1;
            boolean preceding = true;
            for (Task task : runningTasks) {
                if (task.equals(this)) {
                    preceding = false;
                }
                int order = task.priority.compareTo(priority);
                precedingCount += (order < 0 || (order == 0 && preceding)) && task.isRunnable() ? 1 : 0;
                peerCount += order == 0 && !task.equals(this) && task.isActive() ? 1 : 0;
                // A step that waits for a flush or for the writer's lock counts too, so all background work gets the
                // share.
                lagging |= order == 0
                        && task.workClass == WorkClass.APPLY
                        && nowNanos - task.startNanos > LAGGING_STEP_NANOS;
            }
            boolean delaysSearches = (background || workClass == WorkClass.LARGE_MERGE) && readQueue.isDelayed();
            double ratio = background
                    ? Math.max(rebuildRatio, lagging && !delaysSearches ? LAGGING_BACKGROUND_RATIO : 0)
                    : MAINTENANCE_RATIO;
            double entitledCores = Math.min(
                    ratio * coreCount,
                    peerCount * (background ? MAX_BACKGROUND_CORES_PER_TASK : MAX_MAINTENANCE_CORES_PER_TASK));
            double deficit = getShare().updateDeficit(nowNanos, entitledCores);
            if (deficit > STARVATION_DEFICIT) {
                return CONTINUE;
            }
            if (deficit > 0 || (precedingCount < coreCount && !delaysSearches)) {
                return YIELD;
            }
            return (long) Math.min((double) MAX_SLEEP_NANOS, (peerCount / entitledCores - 1) * QUANTUM_NANOS);
        }
    }
}
