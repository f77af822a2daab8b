package dev.tidemark.home.leader;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Repeats a follower's first writes on a private leader, which reads the store and changes nothing, so that the write
 * path is compiled for the real documents before this node leads. On uncompiled code a new leader takes seconds to
 * reach the offered rate (journal/failover.md). It uses one thread, skips entries while that is busy, and costs nothing
 * without writes. Thread-safe for one offering thread at a time.
 */
public final class ShadowLeader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShadowLeader.class);

    /** The optimizing compiler takes a method after about 15,000 calls, and some run once per request. */
    private static final long TOTAL_WRITE_COUNT = 300_000;

    private static final int SINGLE_REQUEST_COUNT = 30;
    private static final int BULK_WRITE_COUNT = 100;
    private static final int MAX_PENDING_ENTRY_COUNT = 3;

    /** A larger document warms no more code, and its copies and its analysis are charged to no pool. */
    private static final int MAX_SOURCE_BYTES = 64 << 10;

    /** Keeps the private positions above those of the store, which advances meanwhile. */
    private static final long SEQ_NO_OFFSET = 1L << 40;

    private final DocumentReader store;
    private final ThreadEventLoop loop = new ThreadEventLoop("home-shadow-leader");
    private final List<CompletableFuture<?>> pendingEntries = new ArrayList<>();
    private long offeredWriteCount;

    // Confined to the loop.
    private @Nullable Leader leader;
    private long catalogSeqNo;
    private long completedSeqNo;

    public ShadowLeader(DocumentReader store) {
        this.store = store;
    }

    /** Returns the results of repeating {@code entry}, which led to {@code applied}; none if it is skipped. */
    public CompletableFuture<List<WriteResult>> offerEntry(AppliedState applied, LogEntry entry) {
        pendingEntries.removeIf(CompletableFuture::isDone);
        if (offeredWriteCount >= TOTAL_WRITE_COUNT
                || pendingEntries.size() >= MAX_PENDING_ENTRY_COUNT
                || entry.batch().hasCatalog()) {
            return CompletableFuture.completedFuture(List.of());
        }
        offeredWriteCount += entry.batch().lastSeqNo() - entry.batch().firstSeqNo() + 1;
        CompletableFuture<List<WriteResult>> results = CompletableFuture.supplyAsync(
                        () -> repeatWrites(applied, entry), loop)
                .thenCompose(Function.identity());
        pendingEntries.add(results);
        if (offeredWriteCount >= TOTAL_WRITE_COUNT) {
            LOG.info("the write path is warm after {} writes", offeredWriteCount);
            var _ = results.whenCompleteAsync((_, _) -> leader = null, loop);
        }
        return results;
    }

    @Override
    public void close() {
        loop.close();
    }

    private CompletableFuture<List<WriteResult>> repeatWrites(AppliedState applied, LogEntry entry) {
        Leader current = leader;
        if (current == null || catalogSeqNo != applied.catalog().seqNo()) {
            catalogSeqNo = applied.catalog().seqNo();
            completedSeqNo = Math.max(completedSeqNo, applied.seqNo() + SEQ_NO_OFFSET);
            current = LeaderWarmUp.createPrivateLeader(
                    loop,
                    new AppliedState(
                            applied.position(),
                            completedSeqNo,
                            applied.tick(),
                            applied.catalog().withWriteHold(null)),
                    new PrivateReader());
            leader = current;
        }
        List<WriteOperation> operations = new ArrayList<>();
        for (LogRecord record : entry.batch().decodeRecords()) {
            boolean isLarge = record instanceof DocumentRecord.Put put && put.source().length > MAX_SOURCE_BYTES;
            if (record instanceof DocumentRecord document && !isLarge) {
                operations.add(createOperation(document, applied.catalog()));
            }
        }
        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (int start = 0, end; start < operations.size(); start = end) {
            end = Math.min(operations.size(), start + (start < SINGLE_REQUEST_COUNT ? 1 : BULK_WRITE_COUNT));
            responses.add(LeaderWarmUp.executeRequest(current, new WriteRequest(operations.subList(start, end))));
        }
        return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> responses.stream()
                        .flatMap(response -> response.join().results().stream())
                        .toList())
                .whenComplete((results, _) -> {
                    if (results != null) {
                        results.forEach(result -> completedSeqNo = Math.max(completedSeqNo, result.seqNo()));
                    }
                });
    }

    /** Returns a write like the one that emitted {@code record}. */
    private static WriteOperation createOperation(DocumentRecord record, Catalog catalog) {
        String indexName = catalog.findIndex(record.indexId()).orElseThrow().name();
        return switch (record) {
            case DocumentRecord.Put put ->
                new WriteOperation(WriteOperation.Type.INDEX, indexName, put.id(), put.source(), null);
            case DocumentRecord.Update update ->
                new WriteOperation(WriteOperation.Type.UPDATE, indexName, update.id(), createUpdateBody(update), null);
            case DocumentRecord.Delete _ ->
                new WriteOperation(WriteOperation.Type.DELETE, indexName, record.id(), new byte[0], null);
        };
    }

    /** The record does not tell whether a partial document or a script emitted it, so both forms alternate. */
    private static byte[] createUpdateBody(DocumentRecord.Update update) {
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        for (AttributeValue value : update.patch().values()) {
            JsonNode literal = Json.MAPPER.readTree(value.literal());
            if (literal.isNumber() && update.seqNo() % 2 == 0) {
                String source = "ctx._source." + value.fieldName() + " += params.count";
                return Json.MAPPER.writeValueAsBytes(
                        Map.of("script", Map.of("source", source, "params", Map.of("count", 1))));
            }
            fields.put(value.fieldName(), literal);
        }
        // The store may already have these values.
        return Json.MAPPER.writeValueAsBytes(Map.of("doc", fields, "detect_noop", false));
    }

    /** Reports every answered write as stored, which lets the sequencer forget it. */
    private final class PrivateReader implements DocumentReader {
        @Override
        public long getReadableSeqNo() {
            return completedSeqNo;
        }

        @Override
        public DocumentState readDocument(DocumentKey key, boolean withSource) {
            return store.readDocument(key, withSource);
        }
    }
}
