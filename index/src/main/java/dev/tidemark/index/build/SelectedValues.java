package dev.tidemark.index.build;

import dev.tidemark.index.merge.DocIdMap;
import dev.tidemark.index.runtime.YieldCounter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.ConjunctionUtils;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;

/** The documents of a {@link Selection} that have a value in one column of its inputs. Finding them costs time for each value only. */
final class SelectedValues<T extends DocIdSetIterator> {

    /** Receives the documents of one input after another. */
    interface Visitor<T> {
        /** {@code values} is at the document that becomes {@code docId}. */
        void visitDocument(int docId, int inputIndex, T values) throws IOException;
    }

    private final Selection selection;
    private final IOFunction<LeafReader, T> opener;
    private final FixedBitSet docs;
    private final int docCount;

    /** {@code opener} returns an empty iterator for an input without the column. */
    SelectedValues(Selection selection, IOFunction<LeafReader, T> opener, Visitor<T> visitor) throws IOException {
        this.selection = selection;
        this.opener = opener;
        docs = new FixedBitSet(selection.getDocCount());
        YieldCounter yields = new YieldCounter();
        for (int inputIndex = 0; inputIndex < selection.getInputs().size(); inputIndex++) {
            DocIdMap docIdMap = selection.getDocIdMaps().get(inputIndex);
            T values = opener.apply(selection.getInputs().get(inputIndex));
            DocIdSetIterator matches =
                    ConjunctionUtils.intersectIterators(List.of(values, docIdMap.iterateSelectedDocs()));
            while (matches.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                int docId = docIdMap.getNewDocId(matches.docID());
                docs.set(docId);
                visitor.visitDocument(docId, inputIndex, values);
                yields.countStep();
            }
        }
        docCount = docs.cardinality();
    }

    int getDocCount() {
        return docCount;
    }

    /** Returns the first document from {@code target} on that has a value, or {@code NO_MORE_DOCS}. */
    int findNextDocId(int target) {
        return target < docs.length() ? docs.nextSetBit(target) : DocIdSetIterator.NO_MORE_DOCS;
    }

    boolean hasValue(int docId) {
        return docs.get(docId);
    }

    /** Returns a function from ascending doc ids that have a value to their input's iterator, which is at that document. */
    Lookup<T> openLookup() throws IOException {
        List<T> iterators = new ArrayList<>();
        for (LeafReader input : selection.getInputs()) {
            iterators.add(opener.apply(input));
        }
        return docId -> {
            T values = iterators.get(selection.getInputIndex(docId));
            values.advance(selection.getInputDocId(docId));
            return values;
        };
    }

    /** The selection must keep the order within each input. */
    interface Lookup<T> {
        T seekDocument(int docId) throws IOException;
    }
}
