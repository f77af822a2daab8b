package dev.tidemark.index.segment;

import dev.tidemark.index.updates.SegmentUpdates;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of one segment, which its states share. Each field has its own log, so that a counter's updates do
 * not evict deletions or price changes. One thread appends, and any thread reads.
 */
final class SegmentHistory {
    private static final AtomicLong NEXT_LINEAGE_ID = new AtomicLong();

    private final int maxDoc;
    private final ChangeLog deletions;
    private final Map<String, ChangeLog> updatesByField = new ConcurrentHashMap<>();
    private StateKey newestKey = new StateKey(NEXT_LINEAGE_ID.getAndIncrement(), 0, 0, Map.of());

    SegmentHistory(int maxDoc) {
        this.maxDoc = maxDoc;
        deletions = new ChangeLog(maxDoc, false);
    }

    /** Only for the appending thread. */
    StateKey getNewestKey() {
        return newestKey;
    }

    /** Logs the updated values of documents that the next changes delete, since a compaction may then drop their entries. */
    void appendDeletedValues(int[] deletedDocIds, SegmentUpdates previousUpdates) throws IOException {
        for (String fieldName : previousUpdates.getFieldNames()) {
            SegmentUpdates.ValueLookup values = previousUpdates.openValues(fieldName);
            for (int docId : deletedDocIds) {
                long value = values.readValue(docId, Long.MIN_VALUE);
                boolean updated = value != Long.MIN_VALUE || values.readValue(docId, 0) != 0;
                if (updated) {
                    appendOldValue(fieldName, docId, value);
                }
            }
        }
    }

    void appendChanges(TickChanges changes) {
        for (int docId : changes.deletedDocIds()) {
            deletions.appendChange(docId, 0);
        }
        changes.updates().forEach(this::appendUpdate);
        Map<String, Long> updateCounts = new HashMap<>(newestKey.updateCounts);
        updatesByField.forEach((fieldName, log) -> updateCounts.put(fieldName, log.getEndPosition()));
        if (!changes.updates().isEmpty()) {
            updateCounts.merge(
                    StoredDocuments.UPDATE_SEQ_NO_FIELD,
                    (long) changes.updates().size(),
                    Long::sum);
        }
        newestKey = new StateKey(
                newestKey.lineageId, newestKey.stateNumber + 1, deletions.getEndPosition(), Map.copyOf(updateCounts));
    }

    private void appendUpdate(DocumentUpdate update) {
        for (DocumentUpdate.ValueChange value : update.values()) {
            if (value.oldValue() != value.newValue()) {
                appendOldValue(value.fieldName(), update.docId(), value.oldValue());
            }
        }
    }

    private void appendOldValue(String fieldName, int docId, long oldValue) {
        updatesByField
                .computeIfAbsent(fieldName, _ -> new ChangeLog(maxDoc, true))
                .appendChange(docId, oldValue);
    }

    /** Returns null if the log no longer reaches back to {@code earlier}. */
    ChangeLog.@Nullable Changes copyDeletions(StateKey earlier, StateKey later) {
        return deletions.copyChanges(earlier.deletionCount, later.deletionCount);
    }

    /** Copies the last {@code count} deletions of {@code state} into {@code docIds}, unless the log lacks them. */
    boolean readLastDeletions(StateKey state, int count, int[] docIds) {
        return deletions.readChanges(
                state.deletionCount - count, count, new ChangeLog.Changes(docIds, LongsRef.EMPTY_LONGS));
    }

    /** Returns null if the log no longer reaches back to {@code earlier}, and for the {@code seq_no}, which has none. */
    ChangeLog.@Nullable Changes copyUpdates(String fieldName, StateKey earlier, StateKey later) {
        ChangeLog log = updatesByField.get(fieldName);
        return log == null ? null : log.copyChanges(earlier.getUpdateCount(fieldName), later.getUpdateCount(fieldName));
    }
}
