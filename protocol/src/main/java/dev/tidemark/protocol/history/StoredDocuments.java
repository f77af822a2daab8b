package dev.tidemark.protocol.history;

import dev.tidemark.core.record.DocumentRecord;
import java.util.List;
import java.util.stream.Stream;

/** The states of some ids in home's store, with their hidden fields. An id that was never written is absent. */
public record StoredDocuments(List<DocumentRecord.Put> puts, List<DocumentRecord.Delete> deletes) {
    /** The limit of one request. Each id is one request to the leader, whose queue the regions' backfills share. */
    public static final int MAX_ID_COUNT = 16;

    public static StoredDocuments fromRecords(List<DocumentRecord> records) {
        return new StoredDocuments(
                selectRecords(records, DocumentRecord.Put.class), selectRecords(records, DocumentRecord.Delete.class));
    }

    private static <R> List<R> selectRecords(List<DocumentRecord> records, Class<R> type) {
        return records.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public List<DocumentRecord> listRecords() {
        return Stream.<DocumentRecord>concat(puts.stream(), deletes.stream()).toList();
    }
}
