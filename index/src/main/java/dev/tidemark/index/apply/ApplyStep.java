package dev.tidemark.index.apply;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.index.store.RecordSink;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** Applies consecutive batches, of which only the final state will be read: one record per id. A put absorbs later updates. */
final class ApplyStep {
    /** Bounds the decoded records in memory, whatever the compression ratio of the batches. */
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    private static final int RECORD_OVERHEAD_BYTES = 128;

    private ApplyStep() {}

    /** Passes the document records that match {@code filter} to {@code sink} in the order of the log, and returns their count. */
    static int applyBatches(List<Batch> batches, Predicate<DocumentRecord> filter, RecordSink sink) throws IOException {
        SequencedMap<String, DocumentRecord> lastRecords = new LinkedHashMap<>();
        long bufferedBytes = 0;
        int recordCount = 0;
        for (Batch batch : batches) {
            for (LogRecord record : batch.decodeRecords()) {
                if (record instanceof DocumentRecord document && filter.test(document)) {
                    DocumentRecord replaced = lastRecords.get(document.id());
                    DocumentRecord merged = replaced == null ? document : replaced.mergeRecord(document);
                    lastRecords.putLast(document.id(), merged);
                    bufferedBytes += estimateBytes(merged) - (replaced == null ? 0 : estimateBytes(replaced));
                    recordCount++;
                }
            }
            if (bufferedBytes > MAX_BUFFERED_BYTES) {
                drainRecords(lastRecords, sink);
                bufferedBytes = 0;
            }
        }
        drainRecords(lastRecords, sink);
        return recordCount;
    }

    private static int estimateBytes(DocumentRecord record) {
        return RECORD_OVERHEAD_BYTES + record.computeBodyBytes();
    }

    private static void drainRecords(Map<String, DocumentRecord> records, RecordSink sink) throws IOException {
        for (DocumentRecord record : records.values()) {
            sink.applyRecord(record);
        }
        records.clear();
    }
}
