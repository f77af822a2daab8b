package dev.tidemark.index.vector;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.VectorMapping;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.index.SegmentInfo;
import org.jspecify.annotations.Nullable;

/**
 * A node's quantized vectors and graphs. The first search of a disk segment's field starts their build in the background, and they are freed
 * with the segment. No write, tick, flush or merge waits for them. See journal/vector-search.md. Thread-safe.
 */
public final class VectorIndexes implements AutoCloseable {
    /** Builds nothing, so that every search is exact. */
    public static final VectorIndexes DISABLED =
            new VectorIndexes(new Limits(0, 0), (_, action) -> action.run(), (_, _) -> {});

    private static final int CLOSE_TIMEOUT_SECONDS = 10;

    /**
     * The resources of all indexes.
     *
     * @param maxBytes outside the heap
     * @param buildHeapBytes a segment whose graph needs more heap to build gets several graphs
     * @param minDocCount a smaller segment is not quantized
     * @param minGraphNodeCount a segment with fewer vectors gets no graph
     */
    public record Limits(long maxBytes, long buildHeapBytes, int minDocCount, int minGraphNodeCount) {
        public Limits(long maxBytes, long buildHeapBytes) {
            this(maxBytes, buildHeapBytes, 1024, 16_384);
        }
    }

    /** Runs a build on the calling thread, in a class of work that yields to searches and writes. */
    public interface BuildScheduler {
        void runBuild(ShardId shard, TaskScope.Action build) throws IOException;
    }

    /** {@code graphs} is empty, or has every vector once. */
    public record VectorIndex(QuantizedVectors vectors, List<VectorGraph> graphs) {}

    private record Key(SegmentInfo segment, String fieldName) {}

    private final Limits limits;
    private final BuildScheduler scheduler;
    private final BiConsumer<ShardId, Throwable> onFailure;
    private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicInteger pendingBuildCount = new AtomicInteger();
    private final LongAdder graphSearchCount = new LongAdder();

    // Quantizing takes a hundredth of the time of a graph, so it does not queue behind one.
    private final ExecutorService quantizer = createExecutor("vector-quantizer");
    private final ExecutorService graphBuilder = createExecutor("vector-graph-builder");

    public VectorIndexes(Limits limits, BuildScheduler scheduler, BiConsumer<ShardId, Throwable> onFailure) {
        this.limits = limits;
        this.scheduler = scheduler;
        this.onFailure = onFailure;
    }

    private static ExecutorService createExecutor(String threadName) {
        return new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadName).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    public void registerMeters(MeterRegistry metrics) {
        Gauge.builder("tidemark.search.vectors.bytes", usedBytes, AtomicLong::get)
                .register(metrics);
        Gauge.builder("tidemark.search.vectors.pending.builds", pendingBuildCount, AtomicInteger::get)
                .register(metrics);
        FunctionCounter.builder("tidemark.search.vectors.graph.searches", graphSearchCount, LongAdder::doubleValue)
                .register(metrics);
    }

    public void countGraphSearch() {
        graphSearchCount.increment();
    }

    /** Returns what has been built so far, if anything. The caller keeps the segment open while it uses the result. */
    public @Nullable VectorIndex findIndex(ShardId shard, SegmentState state, VectorMapping field) {
        SegmentInfo segment = state.getContent().findSegmentInfo();
        if (segment == null
                || segment.maxDoc() < limits.minDocCount()
                || state.getReader().getFieldInfos().fieldInfo(field.getName()) == null) {
            return null;
        }
        Key key = new Key(segment, field.getName());
        Entry entry = entries.computeIfAbsent(key, _ -> tryCreateEntry(key, shard, state, field));
        if (entry != null && entry.index == null && entry.started.compareAndSet(false, true)) {
            entry.submitBuild(quantizer, () -> entry.quantizeVectors(state, field));
        }
        return entry == null ? null : entry.index;
    }

    private @Nullable Entry tryCreateEntry(Key key, ShardId shard, SegmentState state, VectorMapping field) {
        long byteCount =
                key.segment().maxDoc() * (QuantizedVectors.computeBytesPerDocument(field) + VectorGraph.BYTES_PER_NODE);
        if (usedBytes.addAndGet(byteCount) > limits.maxBytes()) {
            usedBytes.addAndGet(-byteCount);
            return null;
        }
        Entry entry = new Entry(shard);
        state.getContent().addClosedListener(() -> {
            entries.remove(key);
            entry.freeMemory();
            usedBytes.addAndGet(-byteCount);
        });
        return entry;
    }

    /** Ends the builds. No search may be running. */
    @Override
    public void close() {
        quantizer.shutdown();
        graphBuilder.shutdown();
        entries.values().forEach(Entry::freeMemory);
        try {
            // Only the quantizer keeps files open.
            quantizer.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private final class Entry {
        private final ShardId shard;
        private final Arena arena = Arena.ofShared();
        private final AtomicBoolean started = new AtomicBoolean();
        private volatile @Nullable VectorIndex index;

        Entry(ShardId shard) {
            this.shard = shard;
        }

        /** Also cancels a running build, whose next access to the arena throws. */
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

        void quantizeVectors(SegmentState state, VectorMapping field) throws IOException {
            try (Closeable files = state.tryAcquireFiles()) {
                if (files == null) {
                    // The update files of that tick can close before the segment does. The next search passes a newer
                    // state.
                    started.set(false);
                } else {
                    QuantizedVectors vectors =
                            new QuantizedVectors(state.getContent().getReader(), field, arena);
                    index = new VectorIndex(vectors, List.of());
                    int maxDoc = state.getContent().getMaxDoc();
                    if (vectors.getVectorCount() >= limits.minGraphNodeCount()) {
                        submitBuild(graphBuilder, () -> buildGraphs(vectors, maxDoc));
                    }
                }
            }
        }

        private void buildGraphs(QuantizedVectors vectors, int maxDoc) throws IOException {
            long graphCount = Math.ceilDiv(
                    (long) vectors.getVectorCount() * VectorGraph.BUILD_BYTES_PER_NODE, limits.buildHeapBytes());
            long nodeCount = Math.ceilDiv(vectors.getVectorCount(), graphCount);
            List<VectorGraph> graphs = new ArrayList<>();
            int startDocId = 0;
            while (graphs.size() * nodeCount < vectors.getVectorCount()) {
                int[] docIds = IntStream.range(startDocId, maxDoc)
                        .filter(vectors::hasVector)
                        .limit(nodeCount)
                        .toArray();
                graphs.add(new VectorGraph(vectors, docIds, arena));
                startDocId = docIds[docIds.length - 1] + 1;
            }
            index = new VectorIndex(vectors, List.copyOf(graphs));
        }
    }
}
