package dev.tidemark.index.segment;

import dev.tidemark.index.updates.SegmentUpdates;
import dev.tidemark.index.updates.UpdateEntry;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.internal.hppc.IntLongHashMap;
import org.apache.lucene.search.DocIdSetIterator;

/** The doc values of {@code updates} before the changes in {@code revertedChanges}, which are keyed by field name. */
record RevertedUpdates(SegmentUpdates updates, Map<String, ChangeLog.Changes> revertedChanges)
        implements SegmentUpdates {
    @Override
    public Set<String> getFieldNames() {
        return updates.getFieldNames();
    }

    @Override
    public DocIdSetIterator iterateDocuments() throws IOException {
        return updates.iterateDocuments();
    }

    @Override
    public ValueLookup openValues(String fieldName) throws IOException {
        ValueLookup laterValues = updates.openValues(fieldName);
        ChangeLog.Changes changes = revertedChanges.get(fieldName);
        if (changes == null) {
            return laterValues;
        }
        IntLongHashMap oldValues = new IntLongHashMap(changes.docIds().length);
        for (int i = 0; i < changes.docIds().length; i++) {
            oldValues.putIfAbsent(changes.docIds()[i], changes.oldValues()[i]);
        }
        return (docId, storedValue) ->
                oldValues.containsKey(docId) ? oldValues.get(docId) : laterValues.readValue(docId, storedValue);
    }

    @Override
    public ValueLookup openSeqNos() {
        throw new UnsupportedOperationException("the earlier state of a Difference has no seq_no");
    }

    @Override
    public UpdateEntry findEntry(int docId) {
        throw new UnsupportedOperationException("the earlier state of a Difference has no source of docId " + docId);
    }
}
