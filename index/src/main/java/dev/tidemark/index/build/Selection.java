package dev.tidemark.index.build;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.merge.DocIdMap;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A sequence of documents of several input segments. A document's index is its doc id in the new segment. Immutable. */
final class Selection {
    private static final int IDS_PER_REPORT = 1024;

    private final List<LeafReader> inputs;
    private final HashRange range;
    private final int[] inputIndexes;
    private final int[] inputDocIds;

    /** Guarded by this. */
    private @Nullable List<DocIdMap> docIdMaps;

    private Selection(List<LeafReader> inputs, HashRange range, int[] inputIndexes, int[] inputDocIds) {
        this.range = range;
        this.inputs = inputs;
        this.inputIndexes = inputIndexes;
        this.inputDocIds = inputDocIds;
    }

    /** Returns the live documents of {@code segments} with a hash in {@code range}, one segment after another. */
    static Selection selectRange(List<LeafReader> segments, HashRange range, BuildContext context) throws IOException {
        List<LeafReader> inputs = new ArrayList<>();
        List<FixedBitSet> selectedDocs = new ArrayList<>();
        for (LeafReader segment : segments) {
            FixedBitSet docs = findDocuments(segment, range, context);
            if (!docs.scanIsEmpty()) {
                inputs.add(segment);
                selectedDocs.add(docs);
            }
        }
        return concatenateInputs(inputs, range, selectedDocs);
    }

    /** Returns every document of {@code inputs}, deleted ones included, one segment after another. */
    static Selection selectAll(List<LeafReader> inputs) throws IOException {
        List<FixedBitSet> selectedDocs = new ArrayList<>();
        for (LeafReader input : inputs) {
            selectedDocs.add(new FixedBitSet(input.maxDoc()));
            selectedDocs.getLast().set(0, input.maxDoc());
        }
        return concatenateInputs(inputs, HashRange.ALL, selectedDocs);
    }

    private static FixedBitSet findDocuments(LeafReader segment, HashRange range, BuildContext context)
            throws IOException {
        FixedBitSet docs = new FixedBitSet(segment.maxDoc());
        TermsEnum ids = new IdRangeTerms(Terms.getTerms(segment, StoredDocuments.ID_FIELD), range).iterator();
        PostingsEnum postings = null;
        for (int idCount = 1; ids.next() != null; idCount++) {
            postings = ids.postings(postings, PostingsEnum.NONE);
            while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                docs.set(postings.docID());
            }
            if (idCount % IDS_PER_REPORT == 0) {
                context.recordWork(0);
            }
        }
        Bits liveDocs = segment.getLiveDocs();
        if (liveDocs != null) {
            liveDocs.applyMask(docs, 0);
        }
        return docs;
    }

    private static Selection concatenateInputs(List<LeafReader> inputs, HashRange range, List<FixedBitSet> selectedDocs)
            throws IOException {
        int docCount = Math.toIntExact(
                selectedDocs.stream().mapToLong(FixedBitSet::cardinality).sum());
        int[] inputIndexes = new int[docCount];
        int[] inputDocIds = new int[docCount];
        int docId = 0;
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            DocIdSetIterator docs = new BitSetIterator(selectedDocs.get(inputIndex), 0);
            for (; docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; docId++) {
                inputIndexes[docId] = inputIndex;
                inputDocIds[docId] = docs.docID();
            }
        }
        return new Selection(inputs, range, inputIndexes, inputDocIds);
    }

    /** Returns the sequence whose document {@code i} is this one's {@code docIds[i]}. */
    Selection reorderDocuments(int[] docIds) {
        int[] newInputIndexes = new int[docIds.length];
        int[] newInputDocIds = new int[docIds.length];
        for (int index = 0; index < docIds.length; index++) {
            newInputIndexes[index] = inputIndexes[docIds[index]];
            newInputDocIds[index] = inputDocIds[docIds[index]];
        }
        return new Selection(inputs, range, newInputIndexes, newInputDocIds);
    }

    List<LeafReader> getInputs() {
        return inputs;
    }

    /** Returns a range that has the hash of every document. */
    HashRange getRange() {
        return range;
    }

    int getDocCount() {
        return inputDocIds.length;
    }

    int getInputIndex(int docId) {
        return inputIndexes[docId];
    }

    int getInputDocId(int docId) {
        return inputDocIds[docId];
    }

    /** Returns the map of each input. */
    synchronized List<DocIdMap> getDocIdMaps() {
        if (docIdMaps == null) {
            docIdMaps = DocIdMap.invertSequence(
                    inputs.stream().mapToInt(LeafReader::maxDoc).toArray(), inputIndexes, inputDocIds);
        }
        return docIdMaps;
    }
}
