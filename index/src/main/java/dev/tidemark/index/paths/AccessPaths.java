package dev.tidemark.index.paths;

import dev.tidemark.index.combined.CombinedTerms;
import dev.tidemark.index.rows.RowChanges;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The paths of one segment over time. The writer applies each tick, while one builder at a time adds paths, and the
 * manager removes them. Thread-safe.
 */
final class AccessPaths implements DerivedIndex<PathHandle> {
    /** A read costs in proportion to its distance. */
    static final int MAX_TICK_DISTANCE = 512;

    /** After the paths have changed, earlier ticks keep the previous ones for this long, until the read point has passed them. */
    static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    /** The heap bytes that a changed row retains in the table or in one copy, including merged undo sets. */
    private static final long UNDO_BYTES_PER_CHANGE = 75;

    /** The handle of a superseded tick, and the node's undo bytes before that. The reference is weak, so that it retains no undo set. */
    private record EarlierTick(long tickNumber, long undoPosition, WeakReference<PathHandle> handle) {}

    /** At {@code dueNanos}, the ticks before {@code tickNumber} expire, after which no version contains {@code allocations}. */
    private record Retirement(long dueNanos, long tickNumber, List<MemoryBudget.Allocation> allocations) {}

    /** {@code rows} is null if there is no table. */
    record Tick(ValueChanges values, @Nullable RowChanges rows) {}

    /** The tick from which a build starts, and the later ones that it has yet to apply. */
    static final class Subscription {
        final SegmentState state;
        final @Nullable PathVersion version;
        private final Queue<Tick> ticks = new ConcurrentLinkedQueue<>();

        private Subscription(SegmentState state, @Nullable PathVersion version) {
            this.state = state;
            this.version = version;
        }
    }

    /** What all segments of a node share. {@code undoPosition} counts the bytes of all undo sets ever written. */
    record Resources(
            MemoryBudget budget,
            AtomicLong undoPosition,
            long maxUndoBytes,
            int rarePostingCount,
            LongSupplier nanoClock) {}

    private final Resources resources;
    private final PathUsage usage;
    private final int rowCount;
    private final CombinedPaths combinedPaths;
    private volatile PathHandle newestHandle;

    // Guarded by this.
    private final Deque<EarlierTick> earlierTicks = new ArrayDeque<>();
    private final Deque<Retirement> retirements = new ArrayDeque<>();

    private @Nullable PathSet paths;
    private @Nullable Subscription subscription;

    /** Returns null once the state's files are known to be closed. */
    private Supplier<@Nullable SegmentState> newestState;

    AccessPaths(Resources resources, PathUsage usage, SegmentState state) {
        this.resources = resources;
        this.usage = usage;
        combinedPaths = new CombinedPaths(resources.budget);
        rowCount = state.getContent().getMaxDoc();
        // A frozen state gets no tick. Its live bits and updates must be collected with its snapshot.
        newestState = new WeakReference<>(state)::get;
        newestHandle = new PathHandle(this, 0, null);
    }

    PathUsage getUsage() {
        return usage;
    }

    boolean allowsCombinedTerms() {
        return CombinedTerms.paysInSegment(rowCount, resources.rarePostingCount);
    }

    int getRarePostingCount() {
        return resources.rarePostingCount;
    }

    CombinedPaths getCombinedPaths() {
        return combinedPaths;
    }

    int getRowCount() {
        return rowCount;
    }

    PathHandle getNewestHandle() {
        return newestHandle;
    }

    boolean isClosed() {
        return newestHandle.isExpired();
    }

    @Override
    public PathHandle applyChanges(SegmentState state, TickChanges changes) {
        boolean applied = false;
        try {
            ValueChanges values = ValueChanges.extractValues(changes);
            usage.getProfile().recordChanges(values);
            PathHandle handle = applyValues(state, values);
            applied = true;
            return handle;
        } finally {
            // No build may publish a table that has part of a tick.
            if (!applied) {
                close();
            }
        }
    }

    private synchronized PathHandle applyValues(SegmentState state, ValueChanges values) {
        newestState = () -> state;
        if (values.changeCount() == 0 || isClosed()) {
            return newestHandle;
        }
        RowChanges rowChanges = paths == null ? null : paths.applyChanges(values);
        if (subscription != null) {
            subscription.ticks.add(new Tick(values, rowChanges));
        }
        long undoBytes = paths == null
                ? 0
                : UNDO_BYTES_PER_CHANGE
                        * values.changeCount()
                        * (1 + paths.copies().size());
        return startTick(undoBytes);
    }

    private PathHandle startTick(long undoBytes) {
        PathHandle previous = newestHandle;
        earlierTicks.add(new EarlierTick(
                previous.getTickNumber(), resources.undoPosition.getAndAdd(undoBytes), new WeakReference<>(previous)));
        newestHandle = new PathHandle(this, previous.getTickNumber() + 1, paths == null ? null : paths.createVersion());
        expireTicks(newestHandle.getTickNumber() - MAX_TICK_DISTANCE);
        return newestHandle;
    }

    /** Expires the ticks before {@code minTickNumber}, and those after which the node has written too many undo sets. */
    private void expireTicks(long minTickNumber) {
        long minUndoPosition = resources.undoPosition.get() - resources.maxUndoBytes;
        while (!earlierTicks.isEmpty()
                && (earlierTicks.getFirst().tickNumber < minTickNumber
                        || earlierTicks.getFirst().undoPosition < minUndoPosition)) {
            PathHandle handle = earlierTicks.removeFirst().handle.get();
            if (handle != null) {
                handle.expireVersion();
            }
        }
    }

    /** Frees the memory whose grace period has ended; all of it, after {@link #close}. */
    void freeRetiredPaths() {
        List<MemoryBudget.Allocation> allocations = new ArrayList<>();
        synchronized (this) {
            long minTickNumber = 0;
            long nowNanos = resources.nanoClock.getAsLong();
            while (!retirements.isEmpty() && (isClosed() || nowNanos - retirements.getFirst().dueNanos >= 0)) {
                minTickNumber = retirements.getFirst().tickNumber;
                allocations.addAll(retirements.removeFirst().allocations);
            }
            expireTicks(minTickNumber);
        }
        resources.budget.freeAllocations(allocations);
    }

    /** Returns null if there is no table. */
    synchronized PathSet.@Nullable Inventory createInventory() {
        return paths == null ? null : paths.createInventory(Objects.requireNonNull(newestHandle.peekVersion()));
    }

    synchronized boolean hasState() {
        return newestState.get() != null;
    }

    /**
     * Suspends builds until the next tick, if {@code closedState} is the newest. A merge may have replaced the segment, so all
     * existing ticks expire, which lets a point in time get its own paths.
     */
    synchronized void forgetState(SegmentState closedState) {
        if (closedState.equals(newestState.get()) && !isClosed()) {
            newestState = () -> null;
            startTick(0);
            publishPaths(List.of());
        }
    }

    /** Starts to queue the ticks for a build, until {@link #cancelSubscription}. The caller holds a lease while it reads the version. Returns null without a state. */
    synchronized @Nullable Subscription subscribeTicks() {
        SegmentState state = newestState.get();
        subscription = state == null ? null : new Subscription(state, newestHandle.peekVersion());
        return subscription;
    }

    synchronized void cancelSubscription() {
        subscription = null;
    }

    /** Like the other adoptions, it returns false if the paths were removed during the build. */
    boolean adoptPaths(Subscription source, PathSet newPaths) {
        return adoptBuild(source, tick -> newPaths.applyChanges(tick.values), () -> {
            List<MemoryBudget.Allocation> replaced = paths == null ? List.of() : paths.listAllocations();
            paths = newPaths;
            return replaced;
        });
    }

    boolean adoptFields(Subscription source, FieldTable fields) {
        return adoptBuild(source, tick -> fields.applyChanges(tick.values), () -> {
            Objects.requireNonNull(paths).table().appendTable(fields);
            return List.of();
        });
    }

    boolean adoptCopy(Subscription source, RowCopy copy) {
        return adoptBuild(source, tick -> copy.applyChanges(Objects.requireNonNull(tick.rows)), () -> {
            RowCopy replaced =
                    Objects.requireNonNull(paths).copies().put(copy.definition().path(), copy);
            return replaced == null ? List.of() : List.of(replaced.allocation());
        });
    }

    /** The writer waits only for the ticks that arrive after the queue was empty. {@code attachment} returns the memory that it replaces. */
    private boolean adoptBuild(
            Subscription source, Consumer<Tick> tickConsumer, Supplier<List<MemoryBudget.Allocation>> attachment) {
        drainTicks(source, tickConsumer);
        synchronized (this) {
            if (!source.equals(subscription) || isClosed()) {
                return false;
            }
            drainTicks(source, tickConsumer);
            publishPaths(attachment.get());
            return true;
        }
    }

    private static void drainTicks(Subscription source, Consumer<Tick> tickConsumer) {
        for (Tick tick = source.ticks.poll(); tick != null; tick = source.ticks.poll()) {
            tickConsumer.accept(tick);
        }
    }

    synchronized void removeCopy(PathKey path) {
        RowCopy copy = paths == null ? null : paths.copies().remove(path);
        if (copy != null) {
            publishPaths(List.of(copy.allocation()));
        }
    }

    /** Removes the table and its copies, and cancels any build. */
    synchronized void removePaths() {
        List<MemoryBudget.Allocation> removed = paths == null ? List.of() : paths.listAllocations();
        paths = null;
        subscription = null;
        publishPaths(removed);
    }

    /** Replaces the newest tick's version, since an index without writes gets no further tick. */
    private void publishPaths(List<MemoryBudget.Allocation> removed) {
        newestHandle.setVersion(paths == null ? null : paths.createVersion());
        resources.budget.retireAllocations(removed);
        retirements.add(
                new Retirement(resources.nanoClock.getAsLong() + GRACE_NANOS, newestHandle.getTickNumber(), removed));
    }

    @Override
    public void close() {
        synchronized (this) {
            removePaths();
            newestHandle.expireVersion();
        }
        freeRetiredPaths();
        combinedPaths.close();
    }
}
