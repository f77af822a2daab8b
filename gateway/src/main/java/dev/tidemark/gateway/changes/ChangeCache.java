package dev.tidemark.gateway.changes;

import dev.tidemark.channel.relay.BatchRequest;
import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.Batch;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.SourceFilter;
import dev.tidemark.transport.RoleContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The batches that this gateway has fetched last. Consumers near each other share the fetch and the rendering. Thread-safe. */
final class ChangeCache {
    private static final long MAX_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 64 << 20);

    /** The heap of a fetch before its batches enter the cache. The request that starts the fetch reserves it. */
    private static final int FETCH_BYTES = 2 << 20;

    private record FetchKey(long afterSeqNo, long lastEpochId) {}

    private final RoleContext context;
    private final Executor workers;

    // All guarded by this.
    private final NavigableMap<Long, ChangeBatch> batchesByLastSeqNo = new TreeMap<>();
    private final Deque<ChangeBatch> evictionOrder = new ArrayDeque<>();
    private final Map<FetchKey, CompletableFuture<List<ChangeBatch>>> fetches = new HashMap<>();
    private long heapBytes;

    ChangeCache(RoleContext context, Executor workers) {
        this.context = context;
        this.workers = workers;
    }

    /** Returns the batch of {@code history} that holds the record after {@code afterSeqNo}, if it is cached. */
    synchronized @Nullable ChangeBatch findBatch(long afterSeqNo, History history) {
        Map.Entry<Long, ChangeBatch> entry = batchesByLastSeqNo.higherEntry(afterSeqNo);
        ChangeBatch batch = entry == null ? null : entry.getValue();
        return batch != null
                        && batch.firstSeqNo <= afterSeqNo + 1
                        && batch.epochId == history.findEpochId(batch.lastSeqNo)
                ? batch
                : null;
    }

    /** Returns consecutive batches from the record after {@code afterSeqNo} on, which {@code watermark} covers. They may end past it. */
    synchronized CompletableFuture<List<ChangeBatch>> fetchBatches(
            long afterSeqNo, long watermark, Catalog catalog, LongConsumer memoryReserver) {
        History history = catalog.history();
        FetchKey key = new FetchKey(afterSeqNo, history.getLastEpochId());
        CompletableFuture<List<ChangeBatch>> running = fetches.get(key);
        if (running != null) {
            return running;
        }
        memoryReserver.accept(FETCH_BYTES);
        ChangeBatch previous = findBatch(afterSeqNo - 1, history);
        BatchRequest request =
                new BatchRequest(afterSeqNo, watermark, previous == null && afterSeqNo < catalog.seqNo());
        CompletableFuture<List<ChangeBatch>> fetch = new RelayLogRead(context, request, history)
                .fetchPage()
                .thenApplyAsync(
                        page -> addBatches(
                                page,
                                history,
                                previous != null
                                        ? previous.mappingFilters
                                        : collectMappingFilters(Objects.requireNonNullElse(page.catalog(), catalog))),
                        workers);
        fetches.put(key, fetch);
        return fetch.whenComplete((_, _) -> {
            removeFetch(key);
            memoryReserver.accept(-FETCH_BYTES);
        });
    }

    private synchronized void removeFetch(FetchKey key) {
        fetches.remove(key);
    }

    private List<ChangeBatch> addBatches(
            BatchPage page, History history, Map<Long, List<SourceFilter>> initialFilters) {
        List<ChangeBatch> batches = new ArrayList<>();
        Map<Long, List<SourceFilter>> filters = initialFilters;
        for (Batch batch : page.batches()) {
            filters = batch.findCatalog().map(this::collectMappingFilters).orElse(filters);
            batches.add(new ChangeBatch(batch, history.findEpochId(batch.lastSeqNo()), filters));
        }
        cacheBatches(batches);
        return batches;
    }

    private synchronized void cacheBatches(List<ChangeBatch> batches) {
        for (ChangeBatch batch : batches) {
            batchesByLastSeqNo.put(batch.lastSeqNo, batch);
            evictionOrder.addLast(batch);
            heapBytes += batch.getHeapBytes();
        }
        while (heapBytes > MAX_BYTES) {
            ChangeBatch oldest = evictionOrder.removeFirst();
            batchesByLastSeqNo.remove(oldest.lastSeqNo, oldest);
            heapBytes -= oldest.getHeapBytes();
        }
    }

    private Map<Long, List<SourceFilter>> collectMappingFilters(Catalog catalog) {
        Map<Long, List<SourceFilter>> filters = new HashMap<>();
        for (IndexMetadata index : catalog.indexes()) {
            List<SourceFilter> indexFilters =
                    listMappingFilters(index, context.node().region());
            if (!indexFilters.isEmpty()) {
                filters.put(index.id(), indexFilters);
            }
        }
        return filters;
    }

    /** Returns the {@code _source} filters of the generations that are active and pending in {@code region}. */
    static List<SourceFilter> listMappingFilters(IndexMetadata index, String region) {
        return Stream.concat(Stream.of(index.getActiveGeneration(region)), index.findPendingGeneration(region).stream())
                .map(Generation::layout)
                // This avoids compiling the analyzers of the many indexes that hide nothing.
                .filter(layout -> layout.mappingsJson().contains("\"_source\""))
                .map(layout -> SourceFilter.createMappingFilter(Schema.of(layout)))
                .toList();
    }
}
