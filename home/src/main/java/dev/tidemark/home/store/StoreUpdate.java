package dev.tidemark.home.store;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.LogRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one Raft entry: its records, if it has any, the deltas of some of them, and the state after it.
 *
 * @param decodedRecords the records of {@code batch}, if they are known without decoding it
 * @param receipts the entry's receipts; null invalidates the stored ones
 */
public record StoreUpdate(
        AppliedState state,
        @Nullable Batch batch,
        Map<Long, SourceDelta> deltasBySeqNo,
        @Nullable List<LogRecord> decodedRecords,
        @Nullable StoredReceipts receipts) {
    public StoreUpdate(AppliedState state, @Nullable Batch batch) {
        this(state, batch, Map.of(), null, null);
    }

    List<LogRecord> listRecords() {
        if (decodedRecords != null) {
            return decodedRecords;
        }
        return batch == null ? List.of() : batch.decodeRecords();
    }
}
