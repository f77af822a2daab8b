package dev.tidemark.gateway.changes;

import dev.tidemark.channel.relay.BatchRequest;
import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.Batch;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.SourceFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches that this gateway has fetched last. Consumers near each other share the fetch and the rendering. A batch can grow by two
 * orders of magnitude when it is rendered, so that happens only once a page needs it. Thread-safe.
 */
final class ChangeCache {
    private static final long MAX_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 64 << 20);

    /** The heap of the batches of one fetch. The request that starts the fetch reserves it until it has read them. */
    private static final int FETCH_BYTES = 2 << 20;

    private record FetchKey(long afterSeqNo, long lastEpochId) {}

    private final String region;
    private final BiFunction<BatchRequest, History, CompletableFuture<BatchPage>> pageFetcher;
    private final Executor workers;

    // All guarded by this.
    private final NavigableMap<Long, FetchedBatch> batchesByLastSeqNo = new TreeMap<>();
    private final SequencedSet<FetchedBatch> evictionOrder = new LinkedHashSet<>();
    private final Map<FetchedBatch, ChangeBatch> renderedBatches = new HashMap<>();
    private final Map<FetchKey, CompletableFuture<List<FetchedBatch>>> fetches = new HashMap<>();
    private long heapBytes;

    ChangeCache(
            String region,
            BiFunction<BatchRequest, History, CompletableFuture<BatchPage>> pageFetcher,
            Executor workers) {
        this.region = region;
        this.pageFetcher = pageFetcher;
        this.workers = workers;
    }

    /** Returns the batch of {@code history} that holds the record after {@code afterSeqNo}, if it is cached. */
    synchronized @Nullable FetchedBatch findBatch(long afterSeqNo, History history) {
        Map.Entry<Long, FetchedBatch> entry = batchesByLastSeqNo.higherEntry(afterSeqNo);
        FetchedBatch fetched = entry == null ? null : entry.getValue();
        return fetched != null
                        && fetched.batch.firstSeqNo() <= afterSeqNo + 1
                        && fetched.epochId == history.findEpochId(fetched.batch.lastSeqNo())
                ? fetched
                : null;
    }

    /**
     * Passes consecutive batches to {@code batchConsumer}, on a worker. They begin with the record after {@code afterSeqNo}, which
     * {@code watermark} covers, and may end past it.
     */
    synchronized CompletableFuture<Void> fetchBatches(
            long afterSeqNo,
            long watermark,
            Catalog catalog,
            LongConsumer memoryReserver,
            Consumer<List<FetchedBatch>> batchConsumer) {
        History history = catalog.history();
        FetchKey key = new FetchKey(afterSeqNo, history.getLastEpochId());
        CompletableFuture<List<FetchedBatch>> running = fetches.get(key);
        if (running != null) {
            return running.thenAcceptAsync(batchConsumer, workers);
        }
        memoryReserver.accept(FETCH_BYTES);
        FetchedBatch previous = findBatch(afterSeqNo - 1, history);
        BatchRequest request =
                new BatchRequest(afterSeqNo, watermark, previous == null && afterSeqNo < catalog.seqNo());
        CompletableFuture<List<FetchedBatch>> fetch = pageFetcher
                .apply(request, history)
                .thenApplyAsync(
                        page -> addBatches(
                                page,
                                history,
                                previous != null
                                        ? previous.visibilities
                                        : collectVisibilities(Objects.requireNonNullElse(page.catalog(), catalog))),
                        workers);
        fetches.put(key, fetch);
        return fetch.whenComplete((_, _) -> removeFetch(key))
                .thenAcceptAsync(batchConsumer, workers)
                .whenComplete((_, _) -> memoryReserver.accept(-FETCH_BYTES));
    }

    private synchronized void removeFetch(FetchKey key) {
        fetches.remove(key);
    }

    private List<FetchedBatch> addBatches(
            BatchPage page, History history, Map<Long, SourceVisibility> initialVisibilities) {
        List<FetchedBatch> batches = new ArrayList<>();
        Map<Long, SourceVisibility> visibilities = initialVisibilities;
        for (Batch batch : page.batches()) {
            Map<Long, SourceVisibility> previous = visibilities;
            visibilities = batch.findCatalog().map(this::collectVisibilities).orElse(previous);
            batches.add(addBatch(
                    new FetchedBatch(batch, history.findEpochId(batch.lastSeqNo()), previous, visibilities), history));
        }
        return batches;
    }

    /** Returns the cached batch of the same records, which may be rendered already, or else {@code fetched}. */
    private synchronized FetchedBatch addBatch(FetchedBatch fetched, History history) {
        FetchedBatch cached = findBatch(fetched.batch.firstSeqNo() - 1, history);
        if (cached != null && cached.batch.lastSeqNo() == fetched.batch.lastSeqNo()) {
            return cached;
        }
        batchesByLastSeqNo.put(fetched.batch.lastSeqNo(), fetched);
        evictionOrder.add(fetched);
        addHeapBytes(fetched.getHeapBytes());
        return fetched;
    }

    /** Returns the changes of {@code fetched}. Unless they are cached, it reserves the heap for rendering them, which can throw status 429. */
    ChangeBatch renderBatch(FetchedBatch fetched, LongConsumer memoryReserver) {
        synchronized (fetched) {
            ChangeBatch changes = findRenderedBatch(fetched);
            if (changes == null) {
                long byteCount = fetched.estimateRenderingBytes();
                memoryReserver.accept(byteCount);
                changes = new ChangeBatch(fetched.batch);
                addRenderedBatch(fetched, changes);
                memoryReserver.accept(-byteCount);
            }
            return changes;
        }
    }

    private synchronized @Nullable ChangeBatch findRenderedBatch(FetchedBatch fetched) {
        return renderedBatches.get(fetched);
    }

    private synchronized void addRenderedBatch(FetchedBatch fetched, ChangeBatch changes) {
        if (evictionOrder.contains(fetched)) {
            renderedBatches.put(fetched, changes);
            addHeapBytes(changes.getHeapBytes());
        }
    }

    private void addHeapBytes(long byteCount) {
        heapBytes += byteCount;
        while (heapBytes > MAX_BYTES) {
            FetchedBatch oldest = evictionOrder.removeFirst();
            batchesByLastSeqNo.remove(oldest.batch.lastSeqNo(), oldest);
            ChangeBatch changes = renderedBatches.remove(oldest);
            heapBytes -= oldest.getHeapBytes() + (changes == null ? 0 : changes.getHeapBytes());
        }
    }

    private Map<Long, SourceVisibility> collectVisibilities(Catalog catalog) {
        Map<Long, SourceVisibility> visibilities = new HashMap<>();
        for (IndexMetadata index : catalog.indexes()) {
            List<SourceFilter> filters = listMappingFilters(index, region);
            if (!filters.isEmpty()) {
                visibilities.put(index.id(), SourceVisibility.fromFilters(filters));
            }
        }
        return visibilities;
    }

    /** Returns the {@code _source} filters of the generations that are active and pending in {@code region}. */
    static List<SourceFilter> listMappingFilters(IndexMetadata index, String region) {
        return streamFilteringLayouts(index, region)
                .map(layout -> SourceFilter.createMappingFilter(Schema.of(layout)))
                .toList();
    }

    /** Like {@link #listMappingFilters}, for a thread that must not compile a definition. */
    static CompletableFuture<List<SourceFilter>> loadMappingFilters(
            IndexMetadata index, String region, Executor workers) {
        List<CompletableFuture<SourceFilter>> filters = streamFilteringLayouts(index, region)
                .map(layout -> Schema.loadSchema(layout, workers).thenApply(SourceFilter::createMappingFilter))
                .toList();
        return CompletableFuture.allOf(filters.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> filters.stream().map(CompletableFuture::join).toList());
    }

    /** This avoids compiling the analyzers of the many indexes that hide nothing. */
    private static Stream<Layout> streamFilteringLayouts(IndexMetadata index, String region) {
        return Stream.concat(Stream.of(index.getActiveGeneration(region)), index.findPendingGeneration(region).stream())
                .map(Generation::layout)
                .filter(layout -> layout.mappingsJson().contains("\"_source\""));
    }
}
