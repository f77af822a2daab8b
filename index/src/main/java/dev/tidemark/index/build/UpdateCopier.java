package dev.tidemark.index.build;

import dev.tidemark.index.merge.DocIdMap;
import dev.tidemark.index.runtime.YieldCounter;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.updates.IndexedUpdate;
import dev.tidemark.index.updates.UpdateFiles;
import dev.tidemark.index.updates.UpdateTables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/**
 * Writes the update file of a new segment. The sources are copied without their patches, so each updated document keeps its entry.
 * Where the segment's doc values and points include the updates, the entries have no doc values, and searches need no overlay.
 */
final class UpdateCopier {
    private UpdateCopier() {}

    /** Returns the name of the file, or none if no document has an entry. */
    static List<String> copyUpdates(Selection documents, boolean keepsDocValues, Directory target) throws IOException {
        FixedBitSet updatedDocs = new FixedBitSet(documents.getDocCount());
        List<UpdateTables.Lookup> lookups = new ArrayList<>();
        Set<String> fieldNames = new HashSet<>();
        YieldCounter yields = new YieldCounter();
        for (LeafReader input : documents.getInputs()) {
            UpdateTables tables =
                    UpdateTables.resolveTables(SegmentState.resolveState(input).getUpdates());
            DocIdMap docIdMap = documents.getDocIdMaps().get(lookups.size());
            DocIdSetIterator docs = tables.iterateDocuments();
            while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                yields.countStep();
                if (docIdMap.isSelected(docs.docID())) {
                    updatedDocs.set(docIdMap.getNewDocId(docs.docID()));
                }
            }
            lookups.add(tables.openLookup());
            fieldNames.addAll(keepsDocValues ? tables.getFieldNames() : Set.of());
        }
        if (updatedDocs.scanIsEmpty()) {
            return List.of();
        }
        return List.of(UpdateFiles.writeUpdates(target, fieldNames, visitor -> {
            DocIdSetIterator docs = new BitSetIterator(updatedDocs, 0);
            for (int docId = docs.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = docs.nextDoc()) {
                IndexedUpdate update = Objects.requireNonNull(
                        lookups.get(documents.getInputIndex(docId)).findUpdate(documents.getInputDocId(docId)));
                visitor.visitUpdate(docId, keepsDocValues ? update : new IndexedUpdate(update.entry(), Map.of()));
            }
        }));
    }
}
