package dev.tidemark.protocol.history;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.RecordCodec;
import java.util.List;

/**
 * All writes to an index in a range of home's log. The range is empty if the log has no further record.
 *
 * @param afterSeqNo above the requested one if the log lacks the records in between
 */
public record WritePage(long afterSeqNo, long lastSeqNo, byte[] payload) {
    public static WritePage fromRecords(long afterSeqNo, long lastSeqNo, List<DocumentRecord> records) {
        return new WritePage(afterSeqNo, lastSeqNo, RecordCodec.compressRecordsFast(records));
    }

    public List<DocumentRecord> decodeRecords() {
        return RecordCodec.decodeRecords(payload).stream()
                .map(DocumentRecord.class::cast)
                .toList();
    }
}
