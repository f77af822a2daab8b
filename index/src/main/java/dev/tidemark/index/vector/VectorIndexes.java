package dev.tidemark.index.vector;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.resources.MemoryReservation;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.VectorMapping;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.apache.lucene.index.SegmentInfo;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link PartitionedVectors}. The first search of a disk segment's field starts their build in the background, and they are freed
 * with the segment. No write, tick, flush or merge waits for them. See journal/vector-search.md. Thread-safe.
 */
public final class VectorIndexes implements AutoCloseable {
    /** Builds nothing, so that every search is exact. */
    public static final VectorIndexes DISABLED = new VectorIndexes(
            new Limits(MemoryAccount.createStandalone(MemoryPool.VECTOR_INDEXES, 0), 0),
            (_, action) -> action.run(),
            (_, _) -> {});

    private static final int CLOSE_TIMEOUT_SECONDS = 10;

    /** A smaller segment is always scanned from its stored vectors. */
    private static final int MIN_DOC_COUNT = 1024;

    /** The build of a segment with this many elements, in all of its vectors, takes about a second. */
    private static final long LARGE_ELEMENT_COUNT = 1 << 25;

    /**
     * The resources of all indexes.
     *
     * @param memory outside the heap
     * @param buildHeapBytes for each of two concurrent builds. A segment that needs more gets fewer partitions.
     */
    public record Limits(MemoryAccount memory, long buildHeapBytes) {}

    /** Runs a build on the calling thread, in a class of work that yields to searches and writes. */
    public interface BuildScheduler {
        void runBuild(ShardId shard, TaskScope.Action build) throws IOException;
    }

    private record Key(SegmentInfo segment, String fieldName) {}

    private final Limits limits;
    private final BuildScheduler scheduler;
    private final BiConsumer<ShardId, Throwable> onFailure;
    private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
    private final AtomicInteger pendingBuildCount = new AtomicInteger();
    private final LongAdder scannedRowCount = new LongAdder();

    // A flushed segment does not queue behind the result of a large merge.
    private final ExecutorService smallBuilds = Threads.createPool("vector-builder-small", 1);
    private final ExecutorService largeBuilds = Threads.createPool("vector-builder-large", 1);

    public VectorIndexes(Limits limits, BuildScheduler scheduler, BiConsumer<ShardId, Throwable> onFailure) {
        this.limits = limits;
        this.scheduler = scheduler;
        this.onFailure = onFailure;
    }

    public void registerMeters(MeterRegistry metrics) {
        Gauge.builder("tidemark.search.vectors.bytes", limits.memory(), MemoryAccount::getUsedBytes)
                .register(metrics);
        Gauge.builder("tidemark.search.vectors.pending.builds", pendingBuildCount, AtomicInteger::get)
                .register(metrics);
        FunctionCounter.builder("tidemark.search.vectors.scanned.rows", scannedRowCount, LongAdder::doubleValue)
                .register(metrics);
    }

    public void addScannedRows(long rowCount) {
        scannedRowCount.add(rowCount);
    }

    /** Returns null until the build has finished. The caller keeps the segment open while it uses the result. */
    public @Nullable PartitionedVectors findPartitions(ShardId shard, SegmentState state, VectorMapping field) {
        SegmentInfo segment = state.getContent().findSegmentInfo();
        if (segment == null
                || segment.maxDoc() < MIN_DOC_COUNT
                || state.getReader().getFieldInfos().fieldInfo(field.getName()) == null) {
            return null;
        }
        Key key = new Key(segment, field.getName());
        Entry entry = entries.computeIfAbsent(key, _ -> tryCreateEntry(key, shard, state, field));
        if (entry != null && entry.partitions == null && entry.started.compareAndSet(false, true)) {
            boolean large = (long) segment.maxDoc() * field.getDimension() >= LARGE_ELEMENT_COUNT;
            entry.submitBuild(large ? largeBuilds : smallBuilds, () -> entry.buildPartitions(state, field));
        }
        return entry == null ? null : entry.partitions;
    }

    private @Nullable Entry tryCreateEntry(Key key, ShardId shard, SegmentState state, VectorMapping field) {
        long byteCount =
                PartitionedVectors.computeByteCount(field, key.segment().maxDoc());
        MemoryReservation reservation = limits.memory().tryReserveMemory(byteCount);
        if (reservation == null) {
            return null;
        }
        Entry entry = new Entry(shard);
        state.getContent().addClosedListener(() -> {
            entries.remove(key);
            entry.freeMemory();
            reservation.close();
        });
        return entry;
    }

    /** Ends the builds. No search may be running. */
    @Override
    public void close() {
        smallBuilds.shutdown();
        largeBuilds.shutdown();
        entries.values().forEach(Entry::freeMemory);
        try {
            // A build keeps files open.
            smallBuilds.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            largeBuilds.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private final class Entry {
        private final ShardId shard;
        private final Arena arena = Arena.ofShared();
        private final AtomicBoolean started = new AtomicBoolean();
        private volatile @Nullable PartitionedVectors partitions;

        Entry(ShardId shard) {
            this.shard = shard;
        }

        /** Also cancels a running build. */
        synchronized void freeMemory() {
            if (arena.scope().isAlive()) {
                arena.close();
            }
        }

        void submitBuild(Executor executor, TaskScope.Action build) {
            pendingBuildCount.incrementAndGet();
            executor.execute(() -> {
                try {
                    if (arena.scope().isAlive()) {
                        scheduler.runBuild(shard, build);
                    }
                } catch (IOException | RuntimeException | InternalError e) {
                    if (arena.scope().isAlive()) {
                        onFailure.accept(shard, e);
                    }
                } finally {
                    pendingBuildCount.decrementAndGet();
                }
            });
        }

        void buildPartitions(SegmentState state, VectorMapping field) throws IOException {
            try (Closeable files = state.tryAcquireFiles()) {
                if (files == null) {
                    // The update files of that tick can close before the segment does. The next search passes a newer
                    // state.
                    started.set(false);
                } else {
                    VectorSource source = new VectorSource(state.getContent().getReader(), field, this::yieldOrCancel);
                    int vectorCount = source.countVectors();
                    if (vectorCount > 0) {
                        partitions = new PartitionedVectors(source, vectorCount, limits.buildHeapBytes(), arena);
                    }
                }
            }
        }

        private void yieldOrCancel() {
            CurrentTask.yieldCpu();
            if (!arena.scope().isAlive()) {
                throw new CancellationException("the vector cache of " + shard + " is closed");
            }
        }
    }
}
