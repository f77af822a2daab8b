package dev.tidemark.index.lucene;

import java.io.IOException;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;

/**
 * Holds the norms of one field at a time in an array. The postings writer opens them per term, and reads one per
 * posting.
 */
final class HeapNorms extends NormsProducer {
    private final NormsProducer delegate;
    private final int docCount;
    private int fieldNumber = -1;

    /** Zero for a document without tokens. The default similarity encodes a norm in one byte. */
    private byte[] values = new byte[0];

    /** {@code delegate} stays open, and is not used unless a field has norms. */
    HeapNorms(NormsProducer delegate, int docCount) {
        this.delegate = delegate;
        this.docCount = docCount;
    }

    @Override
    public NumericDocValues getNorms(FieldInfo field) throws IOException {
        if (field.number != fieldNumber) {
            fieldNumber = field.number;
            values = new byte[docCount];
            NumericDocValues norms = delegate.getNorms(field);
            while (norms.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                values[norms.docID()] = (byte) norms.longValue();
            }
        }
        return new Cursor(values);
    }

    @Override
    public void checkIntegrity() throws IOException {
        delegate.checkIntegrity();
    }

    @Override
    public void close() {}

    /** Every document has a value. The postings writer reads only those of documents with tokens. */
    private static final class Cursor extends NumericDocValues {
        private final byte[] values;
        private int docId = -1;

        Cursor(byte[] values) {
            this.values = values;
        }

        @Override
        public long longValue() {
            return values[docId];
        }

        @Override
        public boolean advanceExact(int target) {
            docId = target;
            return true;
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
            docId = target < values.length ? target : NO_MORE_DOCS;
            return docId;
        }

        @Override
        public long cost() {
            return values.length;
        }
    }
}
