package dev.tidemark.index.paths;

import dev.tidemark.index.combined.CombinedTerms;
import dev.tidemark.index.segment.SegmentState;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the builds of one segment, one at a time. Thread-safe. */
final class BuildRunner {
    /** After an eviction or a failure. An evicted path would otherwise take back the memory that it was evicted for. */
    static final long BACKOFF_NANOS = Duration.ofSeconds(30).toNanos();

    /** Bounds one call of {@link #runBuilds}, while updates or credits keep making further builds due. */
    private static final int MAX_BUILDS_PER_RUN = 32;

    /** A replacement delays the next one by this multiple of its duration, whatever the values and the traffic are. */
    private static final int REPLACEMENT_PAUSE_RATIO = 8;

    private final AccessPaths paths;
    private final AccessPaths.Resources resources;
    private final boolean allowsCopies;
    private final Consumer<Throwable> onFailure;
    private final LongAdder buildCount;
    private final Set<String> unpackableFieldNames = ConcurrentHashMap.newKeySet();

    /** The sizes of combined postings, which only a build finds out. */
    private final Map<PathKey, Long> bytesByCombinedPath = new ConcurrentHashMap<>();

    private final AtomicBoolean claimed = new AtomicBoolean();
    private volatile long nextBuildNanos;
    private volatile long nextReplacementNanos;

    /** It increments {@code buildCount} for each adopted build. */
    BuildRunner(
            AccessPaths paths,
            AccessPaths.Resources resources,
            boolean allowsCopies,
            LongAdder buildCount,
            Consumer<Throwable> onFailure) {
        this.paths = paths;
        this.resources = resources;
        this.allowsCopies = allowsCopies;
        this.buildCount = buildCount;
        this.onFailure = onFailure;
        nextBuildNanos = resources.nanoClock().getAsLong();
        nextReplacementNanos = nextBuildNanos;
    }

    AccessPaths getPaths() {
        return paths;
    }

    PathSelector createSelector() {
        return new PathSelector(paths.getUsage().getProfile().getCredits(), paths.getRowCount(), allowsCopies);
    }

    List<PathBuild> listBuilds() {
        long nowNanos = resources.nanoClock().getAsLong();
        if (paths.isClosed() || !paths.hasState() || nowNanos - nextBuildNanos < 0) {
            return List.of();
        }
        return Stream.concat(
                        createSelector().listBuilds(paths.createInventory(), unpackableFieldNames).stream(),
                        listCombinedBuilds())
                .filter(build ->
                        !(build.target() instanceof PathBuild.Replacement) || nowNanos - nextReplacementNanos >= 0)
                .toList();
    }

    private Stream<PathBuild> listCombinedBuilds() {
        if (!paths.allowsCombinedTerms() || !(paths.getUsage() instanceof PathUsage.Live)) {
            return Stream.empty();
        }
        PathSelector selector = createSelector();
        return selector.credits().listCombinations().stream()
                .filter(path -> paths.getCombinedPaths().findTerms(path) == null)
                .map(path -> {
                    long byteCount = bytesByCombinedPath.getOrDefault(path, 0L);
                    return new PathBuild(
                            new PathBuild.Combined(path),
                            byteCount,
                            byteCount == 0 ? 0 : selector.rankCopy(path, byteCount));
                });
    }

    void delayBuilds() {
        nextBuildNanos = resources.nanoClock().getAsLong() + BACKOFF_NANOS;
    }

    boolean isRunning() {
        return claimed.get();
    }

    /** Unless builds are running, runs those on {@code executor} that are due, pass {@code filter} and find free memory. */
    void startBuilds(Executor executor, Predicate<PathBuild> filter) {
        if (claimed.compareAndSet(false, true)) {
            executor.execute(() -> runBuilds(filter));
        }
    }

    private void runBuilds(Predicate<PathBuild> filter) {
        try {
            for (int i = 0; i < MAX_BUILDS_PER_RUN && runFirstBuild(filter); i++) {
                buildCount.increment();
            }
        } catch (IOException | RuntimeException | InternalError e) {
            delayBuilds();
            onFailure.accept(e);
        } finally {
            claimed.set(false);
        }
    }

    private boolean runFirstBuild(Predicate<PathBuild> filter) throws IOException {
        for (PathBuild build : listBuilds()) {
            try (MemoryBudget.Reservation memory =
                    filter.test(build) ? resources.budget().tryReserveBytes(build.byteCount()) : null) {
                if (memory != null) {
                    boolean adopted = runBuild(build.target(), memory);
                    if (adopted) {
                        memory.detachAllocations();
                    }
                    return adopted;
                }
            }
        }
        return false;
    }

    private boolean runBuild(PathBuild.Target target, MemoryBudget.Reservation memory) throws IOException {
        try (CopyLeases.Lease _ =
                target instanceof PathBuild.Copy ? resources.budget().openLease() : null) {
            AccessPaths.Subscription source = paths.subscribeTicks();
            return source != null
                    && switch (target) {
                        case PathBuild.Copy(RowCopy.Definition definition) -> buildCopy(source, definition, memory);
                        case PathBuild.Combined(PathKey path) -> buildCombined(source.state, path, memory);
                        case PathBuild.Fields(List<String> fieldNames) -> buildFields(source, fieldNames, memory);
                        case PathBuild.Replacement replacement -> buildReplacement(source, replacement, memory);
                    };
        } finally {
            paths.cancelSubscription();
        }
    }

    /** Only this class creates tables, so one that exists is the one that {@code definition} describes. */
    private boolean buildCopy(
            AccessPaths.Subscription source, RowCopy.Definition definition, MemoryBudget.Reservation memory) {
        return source.version != null
                && paths.adoptCopy(source, definition.buildCopy(source.version.getRows(), memory.createAllocation()));
    }

    private boolean buildCombined(SegmentState state, PathKey path, MemoryBudget.Reservation memory)
            throws IOException {
        // It needs no tick.
        paths.cancelSubscription();
        try (Closeable files = state.tryAcquireFiles()) {
            if (files == null) {
                paths.forgetState(state);
                return false;
            }
            PathKey.Combination terms = Objects.requireNonNull(path.combination());
            CombinedTerms.Builder builder = new CombinedTerms.Builder(
                    state.getContent().getReader(), terms.fieldNames(), terms.band(), paths.getRarePostingCount());
            if (bytesByCombinedPath.put(path, builder.getByteCount()) == null
                    && !memory.tryAddBytes(builder.getByteCount())) {
                return false;
            }
            MemoryBudget.Allocation allocation = memory.createAllocation();
            return paths.getCombinedPaths()
                    .adoptBand(path, new CombinedPaths.Band(builder.buildTerms(allocation), allocation));
        }
    }

    private boolean buildFields(
            AccessPaths.Subscription source, List<String> fieldNames, MemoryBudget.Reservation memory)
            throws IOException {
        boolean isFirstTable = source.version == null;
        FieldTable table = buildTable(source.state, fieldNames, isFirstTable, memory);
        return table != null
                && (isFirstTable
                        ? paths.adoptPaths(source, new PathSet(table, new HashMap<>()))
                        : paths.adoptFields(source, table));
    }

    /** A copy that finds no memory follows when the replaced paths have been freed. */
    private boolean buildReplacement(
            AccessPaths.Subscription source, PathBuild.Replacement replacement, MemoryBudget.Reservation memory)
            throws IOException {
        long startNanos = resources.nanoClock().getAsLong();
        FieldTable table = buildTable(source.state, replacement.fieldNames(), true, memory);
        if (table == null) {
            if (unpackableFieldNames.containsAll(replacement.fieldNames())) {
                paths.removePaths();
            }
            return false;
        }
        PathSet newPaths = new PathSet(table, new HashMap<>());
        PathSet.Inventory inventory = newPaths.createInventory(newPaths.createVersion());
        boolean canSort = memory.tryAddBytes(RowCopy.Definition.computeTemporaryBytes(paths.getRowCount()));
        for (PathKey path : replacement.copies()) {
            RowCopy.Definition definition = createSelector().defineCopy(path, inventory);
            if (canSort && definition != null && memory.tryAddBytes(definition.computeMaxBytes(paths.getRowCount()))) {
                newPaths.copies().put(path, definition.buildCopy(table.getRows(), memory.createAllocation()));
            }
        }
        long endNanos = resources.nanoClock().getAsLong();
        nextReplacementNanos = endNanos + REPLACEMENT_PAUSE_RATIO * (endNanos - startNanos);
        return paths.adoptPaths(source, newPaths);
    }

    /** Returns null if the files of {@code state} are closed, or if none of the fields can be packed. */
    private @Nullable FieldTable buildTable(
            SegmentState state, List<String> fieldNames, boolean hasLiveness, MemoryBudget.Reservation memory)
            throws IOException {
        try (Closeable files = state.tryAcquireFiles()) {
            if (files == null) {
                paths.forgetState(state);
                return null;
            }
            List<FieldSummary> summaries = new ArrayList<>();
            for (String fieldName : fieldNames) {
                FieldSummary summary = FieldSummary.summarizeField(state.getReader(), fieldName);
                if (summary == null) {
                    unpackableFieldNames.add(fieldName);
                } else {
                    summaries.add(summary);
                }
            }
            return summaries.isEmpty()
                    ? null
                    : new FieldTable(
                            state, summaries, createSelector().credits(), hasLiveness, memory.createAllocation());
        }
    }
}
