package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.shard.ShardGetRequest;
import dev.tidemark.query.JsonOutput;
import dev.tidemark.query.SourceFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The documents of a get or an {@code _mget}, as of one read point. */
final class DocumentLookup {
    /** One requested document. */
    record Item(String indexName, String id, SourceFilter source) {}

    private record DocumentKey(long indexId, String id) {}

    /** For the record, the headers of its arrays and its entry in {@link #documents}. */
    private static final long OVERHEAD_BYTES_PER_DOCUMENT = 160;

    private final ReadTask task;
    private final ReadSession session;
    private final Map<DocumentKey, Put> documents = new ConcurrentHashMap<>();
    private final Map<String, ApiException> errorsByIndexName = new ConcurrentHashMap<>();

    private DocumentLookup(ReadTask task, ReadSession session) {
        this.task = task;
        this.session = session;
    }

    /** Looks up the items whose index exists. Of several indexes, one that fails does so only for its own items. */
    static CompletableFuture<DocumentLookup> lookUpDocuments(ReadTask task, ReadSession session, List<Item> items) {
        DocumentLookup lookup = new DocumentLookup(task, session);
        Map<String, List<Item>> itemsByIndexName = items.stream().collect(Collectors.groupingBy(Item::indexName));
        if (itemsByIndexName.size() == 1) {
            return lookup.fetchDocuments(items).thenApply(_ -> lookup);
        }
        return CompletableFuture.allOf(itemsByIndexName.values().stream()
                        .map(lookup::fetchDocumentsOrError)
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> lookup);
    }

    private CompletableFuture<Void> fetchDocumentsOrError(List<Item> items) {
        return fetchDocuments(items).exceptionallyCompose(failure -> {
            if (Futures.unwrapFailure(failure) instanceof ApiException error && error.getStatus() == 503) {
                errorsByIndexName.put(items.getFirst().indexName(), error);
                return CompletableFuture.allOf();
            }
            return CompletableFuture.failedFuture(failure);
        });
    }

    private CompletableFuture<Void> fetchDocuments(List<Item> items) {
        Map<ShardId, List<String>> idsByShard = new LinkedHashMap<>();
        for (Item item : items) {
            session.getCatalog().findIndex(item.indexName()).ifPresent(index -> {
                Generation generation = session.getActiveGeneration(index);
                int shardNumber = HashRange.findShard(
                        HashRange.hashId(item.id()), generation.layout().shardCount());
                idsByShard
                        .computeIfAbsent(
                                new ShardId(index.id(), generation.number(), shardNumber), _ -> new ArrayList<>())
                        .add(item.id());
            });
        }
        return session.scatter(
                        List.copyOf(idsByShard.keySet()),
                        false,
                        shards -> new ShardGetRequest(
                                session.getWatermark(),
                                shards.stream()
                                        .map(shard -> new ShardGetRequest.ShardIds(
                                                shard, idsByShard.getOrDefault(shard, List.of())))
                                        .toList()),
                        task.startOperation(task.getMaxTimeout(), DocumentLookup::estimateHeapBytes))
                .thenAccept(responses -> responses.forEach(node -> node.response()
                        .documents()
                        .forEach(document ->
                                documents.put(new DocumentKey(document.indexId(), document.id()), document))));
    }

    /** Returns the item's document, or null; throws the API's 404 if its index does not exist. */
    @Nullable
    Put findDocument(Item item) {
        IndexMetadata index = session.getCatalog().getIndex(item.indexName());
        return documents.get(new DocumentKey(index.id(), item.id()));
    }

    /** Writes the properties of the item's result. */
    void writeItem(Item item, JsonOutput output) {
        task.checkDeadline();
        JsonGenerator generator = output.getGenerator();
        generator.writeStringProperty("_index", item.indexName()).writeStringProperty("_id", item.id());
        if (session.getCatalog().findIndex(item.indexName()).isEmpty()) {
            ResponseWriter.writeError(ApiException.indexNotFound(item.indexName()), generator);
            return;
        }
        ApiException error = errorsByIndexName.get(item.indexName());
        if (error != null) {
            ResponseWriter.writeError(error, generator);
            return;
        }
        Put document = findDocument(item);
        if (document == null) {
            generator.writeBooleanProperty("found", false);
            return;
        }
        generator
                .writeNumberProperty("_version", document.version())
                .writeNumberProperty("_seq_no", document.seqNo())
                .writeNumberProperty("_primary_term", 1)
                .writeBooleanProperty("found", true);
        getSourceFilter(item)
                .writeSource(new BytesRef(document.source()), getSchema(item), output, task::checkDeadline);
    }

    byte[] filterSource(Item item, Put document) {
        return getSourceFilter(item).filterSource(document.source(), getSchema(item), task::checkDeadline);
    }

    private SourceFilter getSourceFilter(Item item) {
        return item.source()
                .withPendingMappingFilter(
                        task.findPendingMappingFilter(session.getCatalog().getIndex(item.indexName())));
    }

    private static long estimateHeapBytes(ShardGetRequest.FoundDocuments found) {
        return found.documents().stream()
                .mapToLong(
                        document -> OVERHEAD_BYTES_PER_DOCUMENT + document.id().length() + document.source().length)
                .sum();
    }

    private Schema getSchema(Item item) {
        return Schema.of(session.getActiveGeneration(session.getCatalog().getIndex(item.indexName()))
                .layout());
    }
}
