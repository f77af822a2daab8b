package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.protocol.history.StoredDocuments;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.BulkWriter;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.load.DocumentUpload.Item;
import dev.tidemark.tools.load.DocumentUpload.Totals;
import dev.tidemark.tools.load.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges the rows of an export into the documents that home has written since its recovery, by their {@link DocumentHistory}. Each write
 * is conditional on the state that it was merged with, so clients can keep writing. Thread-safe.
 */
public final class ConflictMerger {
    /** Each batch reads the whole {@link MergeBase}, and home's log from there on. */
    private static final long MAX_BATCH_BYTES = 64 << 20;

    private static final int ROW_OVERHEAD_BYTES = 256;
    private static final int THREAD_COUNT = 8;
    private static final int MAX_ATTEMPTS = 100;

    private record PendingWrite(
            Item row, DocumentRecord.Put put, @Nullable String conflict) {}

    private final RestTarget gateway;
    private final String indexName;
    private final long indexId;
    private final MergeBase base;
    private final boolean deletesAreFinal;
    private final Consumer<Row.Rejected> rejectionConsumer;
    private final Map<String, Item> rowsById = new HashMap<>();
    private final LongAdder mergedCount = new LongAdder();
    private final LongAdder outdatedCount = new LongAdder();
    private final LongAdder rejectedCount = new LongAdder();
    private long batchBytes;
    private volatile boolean lacksBase;

    ConflictMerger(
            RestTarget gateway,
            String indexName,
            long indexId,
            MergeBase base,
            boolean deletesAreFinal,
            Consumer<Row.Rejected> rejectionConsumer) {
        this.gateway = gateway;
        this.indexName = indexName;
        this.indexId = indexId;
        this.base = base;
        this.deletesAreFinal = deletesAreFinal;
        this.rejectionConsumer = rejectionConsumer;
    }

    /** Blocks while a full batch is merged. */
    public synchronized void addRow(Item row) throws IOException {
        rowsById.put(row.id(), row);
        batchBytes += row.source().length + ROW_OVERHEAD_BYTES;
        if (batchBytes >= MAX_BATCH_BYTES) {
            flushRows();
        }
    }

    /** Merges the rows that have been added. */
    public synchronized void flushRows() throws IOException {
        if (rowsById.isEmpty()) {
            return;
        }
        Map<String, DocumentRecord> basesById = base.readDocuments(rowsById.keySet());
        Map<String, DocumentHistory> historiesById = new HashMap<>();
        List<Item> remaining = new ArrayList<>();
        for (Item row : rowsById.values()) {
            DocumentRecord state = basesById.get(row.id());
            if (RowMerge.isContainedInBase(state, base.convertRow(row)) && base.getSeqNo() == base.getForkSeqNo()) {
                outdatedCount.increment();
            } else {
                remaining.add(row);
                historiesById.put(
                        row.id(),
                        new DocumentHistory(
                                base.convertRow(row), state, base.getSeqNo(), base.getForkSeqNo(), deletesAreFinal));
            }
        }
        HomeLogReader log = new HomeLogReader(gateway, indexId, base.getSeqNo());
        for (int attempt = 0; attempt < MAX_ATTEMPTS && !remaining.isEmpty(); attempt++) {
            remaining = mergeRows(remaining, log, historiesById);
        }
        remaining.forEach(
                row -> rejectRow(row, "was changed by another writer before each of " + MAX_ATTEMPTS + " merges"));
        rowsById.clear();
        batchBytes = 0;
    }

    /** A row of which home lacks some field counts as rejected, even if its other fields are merged. */
    public Totals getTotals() {
        return new Totals(mergedCount.sum(), mergedCount.sum(), outdatedCount.sum(), rejectedCount.sum());
    }

    /** Returns whether a row was rejected because neither the files nor home's log have its base. */
    boolean lacksBase() {
        return lacksBase;
    }

    /** Returns the rows whose documents have changed since they were read. */
    private List<Item> mergeRows(List<Item> rows, HomeLogReader log, Map<String, DocumentHistory> historiesById)
            throws IOException {
        Map<String, DocumentRecord> storedById = new ConcurrentHashMap<>();
        processPages(rows, page -> storedById.putAll(fetchDocuments(page)));
        if (storedById.size() < rows.size()) {
            throw new IOException("index [" + indexName + "] was replaced during this load; load again");
        }
        log.readWrites(
                storedById.values().stream().mapToLong(DocumentRecord::seqNo).reduce(0, Math::max), historiesById);
        Queue<Item> changedRows = new ConcurrentLinkedQueue<>();
        processPages(rows, page -> changedRows.addAll(sendWrites(planWrites(page, storedById, historiesById))));
        return List.copyOf(changedRows);
    }

    private static void processPages(List<Item> rows, IOConsumer<List<Item>> consumer) throws IOException {
        List<List<Item>> pages = rows.stream()
                .gather(Gatherers.windowFixed(StoredDocuments.MAX_ID_COUNT))
                .toList();
        ParallelTasks.runAll(pages.size(), THREAD_COUNT, index -> consumer.accept(pages.get(index)));
    }

    private List<PendingWrite> planWrites(
            List<Item> rows, Map<String, DocumentRecord> storedById, Map<String, DocumentHistory> historiesById) {
        List<PendingWrite> writes = new ArrayList<>();
        for (Item row : rows) {
            DocumentHistory history = Objects.requireNonNull(historiesById.get(row.id()));
            DocumentRecord stored = Objects.requireNonNull(storedById.get(row.id()));
            RowMerge merge = history.mergeRow(stored);
            if (merge.write() != null) {
                writes.add(new PendingWrite(row, merge.write(), merge.conflict()));
            } else if (merge.conflict() != null) {
                if (history.lacksBase()) {
                    lacksBase = true;
                }
                rejectRow(row, merge.conflict());
            } else if (RowMerge.isSameState(base.convertRow(row), stored)) {
                mergedCount.increment();
            } else {
                outdatedCount.increment();
            }
        }
        return writes;
    }

    private Map<String, DocumentRecord> fetchDocuments(List<Item> rows) throws IOException {
        RestRequest request = RestRequest.create(
                "POST",
                "/_history/documents?index_id=" + indexId,
                Map.of("ids", rows.stream().map(Item::id).toList()));
        Map<String, DocumentRecord> recordsById = new HashMap<>();
        Json.MAPPER
                .treeToValue(
                        gateway.executeWithRetries(request, IndexExport.RETRY_TIMEOUT)
                                .requireJson(),
                        StoredDocuments.class)
                .listRecords()
                .forEach(record -> recordsById.put(record.id(), record));
        return recordsById;
    }

    private List<Item> sendWrites(List<PendingWrite> writes) throws IOException {
        List<Item> changedRows = new ArrayList<>();
        new BulkWriter(gateway, IndexExport.RETRY_TIMEOUT).writeItems(writes, this::encodeBulk, (write, result, _) -> {
            if (result.status() == 409 || result.status() == 410) {
                changedRows.add(write.row());
            } else if (result.status() != 200) {
                rejectRow(write.row(), "cannot be merged: " + result.error());
            } else if (write.conflict() != null) {
                rejectRow(write.row(), "got the row's other changes, but " + write.conflict());
            } else {
                mergedCount.increment();
            }
        });
        return changedRows;
    }

    /** The version type tells home that an item also holds writes of its own clients, unlike a row. */
    private RestRequest encodeBulk(List<PendingWrite> writes) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (PendingWrite write : writes) {
            DocumentRecord.Put put = write.put();
            lines.writeBytes(Json.MAPPER.writeValueAsBytes(Map.of(
                    "index",
                    Json.MAPPER
                            .createObjectNode()
                            .put("_id", put.id())
                            .put("if_max_seq_no", put.seqNo())
                            .put("version", put.version())
                            .put("version_type", "external")
                            .put("allow_recreate", true)
                            .put(
                                    ExternalVersion.FIELD_NAME,
                                    put.externalVersion().formatText()))));
            lines.write('\n');
            lines.writeBytes(put.source());
            lines.write('\n');
        }
        return RestRequest.createBulk("/" + RestRequest.encodeSegment(indexName) + "/_bulk", lines.toByteArray());
    }

    private void rejectRow(Item row, String conflict) {
        rejectedCount.increment();
        rejectionConsumer.accept(new Row.Rejected(
                row.lineNumber(),
                "document [" + row.id() + "] " + conflict + "; home keeps its state, and the row stays in the file"));
    }
}
