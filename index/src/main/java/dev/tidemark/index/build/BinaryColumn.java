package dev.tidemark.index.build;

import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.util.BytesRef;

/** One pass over the binary doc values of one field of a {@link Selection}. */
final class BinaryColumn extends BinaryDocValues {
    private final SelectedValues<BinaryDocValues> documents;
    private final SelectedValues.Lookup<BinaryDocValues> lookup;
    private int docId = -1;
    private int valueDocId = -1;
    private BytesRef value = new BytesRef();

    BinaryColumn(SelectedValues<BinaryDocValues> documents) throws IOException {
        this.documents = documents;
        lookup = documents.openLookup();
    }

    @Override
    public BytesRef binaryValue() throws IOException {
        if (valueDocId != docId) {
            value = lookup.seekDocument(docId).binaryValue();
            valueDocId = docId;
        }
        return value;
    }

    @Override
    public boolean advanceExact(int target) {
        docId = target;
        return documents.hasValue(target);
    }

    @Override
    public int docID() {
        return docId;
    }

    @Override
    public int nextDoc() {
        return advance(docId + 1);
    }

    @Override
    public int advance(int target) {
        docId = documents.findNextDocId(target);
        return docId;
    }

    @Override
    public long cost() {
        return documents.getDocCount();
    }
}
