package dev.tidemark.index.segment;

import dev.tidemark.mapping.StoredDocuments;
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

    void appendChanges(TickChanges changes) {
        for (int docId : changes.deletedDocIds()) {
            deletions.appendChange(docId, 0);
        }
        Map<String, Long> updateCounts = newestKey.updateCounts;
        if (!changes.updates().isEmpty()) {
            changes.updates().forEach(this::appendUpdate);
            Map<String, Long> newCounts = new HashMap<>();
            updatesByField.forEach((fieldName, log) -> newCounts.put(fieldName, log.getEndPosition()));
            newCounts.put(
                    StoredDocuments.UPDATE_SEQ_NO_FIELD,
                    newestKey.getUpdateCount(StoredDocuments.UPDATE_SEQ_NO_FIELD) + 1);
            updateCounts = Map.copyOf(newCounts);
        }
        newestKey =
                new StateKey(newestKey.lineageId, newestKey.stateNumber + 1, deletions.getEndPosition(), updateCounts);
    }

    private void appendUpdate(DocumentUpdate update) {
        for (DocumentUpdate.ValueChange value : update.values()) {
            if (value.oldValue() != value.newValue()) {
                updatesByField
                        .computeIfAbsent(value.fieldName(), _ -> new ChangeLog(maxDoc, true))
                        .appendChange(update.docId(), value.oldValue());
            }
        }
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
