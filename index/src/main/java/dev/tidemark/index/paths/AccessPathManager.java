package dev.tidemark.index.paths;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.index.segment.ContentIds;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.SegmentState;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The access paths of all segments of a node: it builds those that searches pay for, within one memory budget. A search
 * without them is slower, and has the same result. See journal/access-paths.md. Thread-safe.
 */
public final class AccessPathManager implements DerivedIndex.Factory<PathHandle> {
    /** The interval at which to call {@link #runMaintenance}. */
    static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);

    /**
     * The resources of all paths.
     *
     * @param memory outside the heap, including that of running builds
     * @param maxUndoBytes the heap that earlier ticks may retain
     * @param minCopyRowCount a smaller segment gets no copies. It also scales the sizes from which segments and terms get combined postings.
     */
    public record Limits(MemoryAccount memory, long maxUndoBytes, int minCopyRowCount) {
        /** Scanning a table of this size takes a few microseconds. */
        private static final int DEFAULT_MIN_COPY_ROW_COUNT = 4096;

        public Limits(MemoryAccount memory, long maxUndoBytes) {
            this(memory, maxUndoBytes, DEFAULT_MIN_COPY_ROW_COUNT);
        }

        /** Creates the limits of a manager outside a node. */
        public Limits(long maxBytes, long maxUndoBytes, int minCopyRowCount) {
            this(MemoryAccount.createStandalone(MemoryPool.ACCESS_PATHS, maxBytes), maxUndoBytes, minCopyRowCount);
        }

        public Limits(long maxBytes, long maxUndoBytes) {
            this(maxBytes, maxUndoBytes, DEFAULT_MIN_COPY_ROW_COUNT);
        }
    }

    /** What {@code path} has recently saved the searches of one index, or would have. */
    public record PathCredit(long indexId, PathKey path, double savedNanos) {}

    private final DerivedIndex.Key<PathHandle> key = new DerivedIndex.Key<>(PathHandle.class);
    private final Limits limits;
    private final AccessPaths.Resources resources;
    private final Executor buildExecutor;
    private final BiConsumer<ShardId, Throwable> onFailure;
    private final LongAdder buildCount = new LongAdder();
    private final LongAdder evictionCount = new LongAdder();
    private final Map<String, AccessPaths> livePathsByContentId = new ConcurrentHashMap<>();
    private final Object maintenanceLock = new Object();

    // Guarded by this.
    private final Map<Long, AccessProfile> profilesByIndexId = new HashMap<>();
    private final List<BuildRunner> segments = new ArrayList<>();

    /** Guarded by {@code maintenanceLock}. */
    private long lastMaintenanceNanos;

    private volatile int incompleteSegmentCount;

    /** {@code onFailure} receives the failures of builds. */
    public AccessPathManager(
            Limits limits, Executor buildExecutor, LongSupplier nanoClock, BiConsumer<ShardId, Throwable> onFailure) {
        this.limits = limits;
        this.buildExecutor = buildExecutor;
        this.onFailure = onFailure;
        resources = new AccessPaths.Resources(
                new MemoryBudget(limits.memory),
                new AtomicLong(),
                limits.maxUndoBytes,
                limits.minCopyRowCount,
                nanoClock);
        lastMaintenanceNanos = nanoClock.getAsLong();
    }

    public void registerMeters(MeterRegistry metrics) {
        Gauge.builder("tidemark.search.paths.bytes", this, AccessPathManager::getUsedBytes)
                .register(metrics);
        Gauge.builder("tidemark.search.paths.limit.bytes", limits.memory, MemoryAccount::getLimitBytes)
                .register(metrics);
        Gauge.builder("tidemark.search.paths.incomplete.segments", this, manager -> manager.incompleteSegmentCount)
                .register(metrics);
        FunctionCounter.builder("tidemark.search.paths.builds", buildCount, LongAdder::doubleValue)
                .register(metrics);
        FunctionCounter.builder("tidemark.search.paths.evictions", evictionCount, LongAdder::doubleValue)
                .register(metrics);
    }

    /** A search opens a lease before it looks for paths, and holds it while it reads them. */
    public CopyLeases.Lease openLease() {
        return resources.budget().openLease();
    }

    public long getUsedBytes() {
        return resources.budget().getUsedBytes();
    }

    @Override
    public DerivedIndex.Key<PathHandle> getKey() {
        return key;
    }

    /**
     * Builds the index's paths on the calling thread, from free memory. Before the index's first search, as after a restart,
     * it builds only the table, so that the replica serves soon. The copies follow in the background.
     */
    @Override
    public DerivedIndex<PathHandle> buildIndex(ShardId shard, SegmentState state) {
        BuildRunner runner;
        List<Runnable> tasks = new ArrayList<>();
        synchronized (this) {
            AccessProfile profile = getProfile(shard.indexId());
            runner = addSegment(
                    new PathUsage.Live(profile, resources.nanoClock().getAsLong()),
                    state,
                    failure -> onFailure.accept(shard, failure));
            runner.startBuilds(tasks::add, build -> profile.isSearched() || build.target() instanceof PathBuild.Fields);
        }
        livePathsByContentId.put(getContentId(state), runner.getPaths());
        tasks.forEach(Runnable::run);
        return runner.getPaths();
    }

    /**
     * Returns the handle of a disk segment's {@code state}. A state that has none, or an expired one, gets its own paths, whose
     * build failures go to {@code failureHandler}.
     */
    public PathHandle getHandle(long indexId, SegmentState state, Consumer<Throwable> failureHandler) {
        PathHandle handle = findValidHandle(state);
        return handle == null ? freezeState(indexId, state, failureHandler) : handle;
    }

    private @Nullable PathHandle findValidHandle(SegmentState state) {
        PathHandle handle = state.findVersion(key);
        return handle == null || handle.isExpired() ? null : handle;
    }

    private synchronized PathHandle freezeState(long indexId, SegmentState state, Consumer<Throwable> failureHandler) {
        PathHandle handle = findValidHandle(state);
        if (handle == null) {
            String contentId = getContentId(state);
            PathUsage usage = new PathUsage.Frozen(
                    getProfile(indexId), resources.nanoClock().getAsLong(), () -> livePathsByContentId.get(contentId));
            handle = addSegment(usage, state, failureHandler).getPaths().getNewestHandle();
            state.putVersion(key, handle);
        }
        return handle;
    }

    private static String getContentId(SegmentState state) {
        return ContentIds.getContentId(Objects.requireNonNull(state.getContent().findSegmentInfo()));
    }

    private BuildRunner addSegment(PathUsage usage, SegmentState state, Consumer<Throwable> failureHandler) {
        AccessPaths paths = new AccessPaths(resources, usage, state);
        segments.add(new BuildRunner(
                paths, resources, paths.getRowCount() >= limits.minCopyRowCount, buildCount, failureHandler));
        return segments.getLast();
    }

    private AccessProfile getProfile(long indexId) {
        return profilesByIndexId.computeIfAbsent(indexId, _ -> new AccessProfile());
    }

    /** Returns the credits as of the last {@link #runMaintenance}. */
    public synchronized List<PathCredit> listCredits() {
        List<PathCredit> credits = new ArrayList<>();
        profilesByIndexId.forEach((indexId, profile) -> profile.getCredits()
                .getSavedNanos()
                .forEach((path, savedNanos) -> credits.add(new PathCredit(indexId, path, savedNanos))));
        return credits;
    }

    /** Adds {@code credits}, such as those of an earlier process, and starts the builds that they pay for. */
    public void addCredits(List<PathCredit> credits) {
        synchronized (this) {
            credits.forEach(credit -> getProfile(credit.indexId).addCredit(credit.path, credit.savedNanos));
        }
        runMaintenance();
    }

    /** Updates the credits, frees and evicts paths, and submits the builds that are due. */
    public void runMaintenance() {
        synchronized (maintenanceLock) {
            long nowNanos = resources.nanoClock().getAsLong();
            PathEviction eviction = new PathEviction();
            List<BuildRunner> incompleteSegments = new ArrayList<>();
            for (BuildRunner segment : updateProfiles(nowNanos - lastMaintenanceNanos)) {
                AccessPaths paths = segment.getPaths();
                paths.getUsage().sampleSearches(nowNanos);
                boolean idle = paths.getUsage().isIdle(nowNanos);
                if (idle && paths.getUsage() instanceof PathUsage.Frozen) {
                    paths.close();
                }
                paths.freeRetiredPaths();
                List<PathBuild> builds = segment.listBuilds();
                eviction.addSegment(segment, builds, idle);
                if (!builds.isEmpty()) {
                    incompleteSegments.add(segment);
                }
            }
            lastMaintenanceNanos = nowNanos;
            incompleteSegmentCount = incompleteSegments.size();
            // A running build reserves more than it keeps.
            if (incompleteSegments.stream().noneMatch(BuildRunner::isRunning)) {
                evictionCount.add(eviction.evictPaths(resources.budget().getReclaimableBytes()));
            }
            // Small segments save the most time per byte.
            incompleteSegments.sort(Comparator.comparing((BuildRunner segment) ->
                            segment.getPaths().getUsage().isIdle(nowNanos))
                    .thenComparingInt(segment -> segment.getPaths().getRowCount()));
            incompleteSegments.forEach(segment -> segment.startBuilds(buildExecutor, _ -> true));
        }
    }

    /** Forgets closed segments, and returns the others. */
    private synchronized List<BuildRunner> updateProfiles(long elapsedNanos) {
        segments.removeIf(segment -> segment.getPaths().isClosed());
        livePathsByContentId.values().removeIf(AccessPaths::isClosed);
        Map<AccessProfile, Long> rowCounts = new HashMap<>();
        Set<AccessProfile> usedProfiles = new HashSet<>();
        profilesByIndexId.values().forEach(profile -> rowCounts.put(profile, 0L));
        for (BuildRunner segment : segments) {
            PathUsage usage = segment.getPaths().getUsage();
            rowCounts.merge(usage.getProfile(), (long) segment.getPaths().getRowCount(), Long::sum);
            usedProfiles.add(usage.indexProfile);
        }
        rowCounts.forEach((profile, rowCount) -> profile.updateCredits(elapsedNanos, rowCount));
        profilesByIndexId
                .values()
                .removeIf(profile -> !usedProfiles.contains(profile)
                        && profile.getCredits().getSavedNanos().isEmpty());
        return List.copyOf(segments);
    }
}
