package dev.tidemark.tools.export;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.DocumentRecord.Update;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.IOConsumer;

/**
 * Reduces the records of one index after the read point to one put or delete per id. It holds no source, so it needs the
 * records twice, and an attribute update needs a source of its document too. Not thread-safe.
 */
final class LogTail {
    private final Map<String, Long> lastSeqNosById = new HashMap<>();

    /** The updates that are their id's last record, and whose source has not been found yet. */
    private final Map<String, Update> pendingUpdatesById = new HashMap<>();

    /** Takes the records of the first pass, in any order. */
    void addRecord(DocumentRecord record) {
        if (lastSeqNosById.merge(record.id(), record.seqNo(), Math::max) == record.seqNo()) {
            pendingUpdatesById.compute(record.id(), (_, _) -> record instanceof Update update ? update : null);
        }
    }

    /** Passes the last state of each id to {@code consumer}, if one of {@code records} determines it. */
    void emitLastStates(List<DocumentRecord> records, IOConsumer<DocumentRecord> consumer) throws IOException {
        for (DocumentRecord record : records) {
            Update update = pendingUpdatesById.get(record.id());
            if (update != null && record instanceof Put put && put.contentSeqNo() == update.contentSeqNo()) {
                consumer.accept(applyPendingUpdate(put.id(), put.source()));
            } else if (!(record instanceof Update) && record.seqNo() == lastSeqNosById.getOrDefault(record.id(), 0L)) {
                consumer.accept(record);
            }
        }
    }

    Put applyPendingUpdate(String id, byte[] source) {
        return Objects.requireNonNull(pendingUpdatesById.remove(id)).applyTo(source);
    }

    List<Update> listPendingUpdates() {
        return List.copyOf(pendingUpdatesById.values());
    }

    boolean containsId(String id) {
        return lastSeqNosById.containsKey(id);
    }

    int getIdCount() {
        return lastSeqNosById.size();
    }
}
