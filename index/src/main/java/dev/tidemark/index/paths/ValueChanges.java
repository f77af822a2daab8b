package dev.tidemark.index.paths;

import dev.tidemark.index.segment.DocumentUpdate;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.mapping.StoredDocuments;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;

/**
 * The part of a {@link TickChanges} that rows need, which is small enough to queue during a build. Immutable.
 *
 * @param changeCount the number of deletions and updates
 */
record ValueChanges(int[] deletedDocIds, Map<String, Writes> writesByField, int changeCount) {
    /** Parallel lists. A document's last value is its newest. */
    record Writes(IntArrayList docIds, LongArrayList values) {}

    static ValueChanges extractValues(TickChanges changes) {
        ValueChanges result = new ValueChanges(
                changes.deletedDocIds(),
                new HashMap<>(),
                changes.deletedDocIds().length + changes.updates().size());
        for (DocumentUpdate update : changes.updates()) {
            result.addWrite(
                    StoredDocuments.UPDATE_SEQ_NO_FIELD,
                    update.docId(),
                    update.entry().seqNo());
            for (DocumentUpdate.ValueChange change : update.values()) {
                if (change.newValue() != change.oldValue()) {
                    result.addWrite(change.fieldName(), update.docId(), change.newValue());
                }
            }
        }
        return result;
    }

    private void addWrite(String fieldName, int docId, long value) {
        Writes writes =
                writesByField.computeIfAbsent(fieldName, _ -> new Writes(new IntArrayList(), new LongArrayList()));
        writes.docIds.add(docId);
        writes.values.add(value);
    }
}
