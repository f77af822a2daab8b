package dev.tidemark.index.memory;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link ColumnCursor} to Lucene's other doc-values classes, which share no public base class. */
final class MemoryDocValues {
    private MemoryDocValues() {}

    /** The column has at most one value per document. */
    static NumericDocValues createNumeric(ColumnCursor cursor) {
        return SortedNumericSelector.wrap(cursor, SortedNumericSelector.Type.MIN, SortField.Type.LONG);
    }

    static final class Binary extends BinaryDocValues {
        private final ColumnCursor cursor;
        private final BytesRef value;

        private final @Nullable SpillFile spillFile;

        Binary(ColumnCursor cursor, byte[] bytes, @Nullable SpillFile spillFile) {
            this.spillFile = spillFile;
            this.cursor = cursor;
            value = new BytesRef(bytes);
        }

        @Override
        public BytesRef binaryValue() throws IOException {
            long range = cursor.getValue(0);
            if (spillFile == null) {
                value.offset = (int) (range >>> Integer.SIZE);
                value.length = (int) range;
            } else {
                spillFile.readValue((int) (range >>> Integer.SIZE), (int) range, value);
            }
            return value;
        }

        @Override
        public boolean advanceExact(int target) {
            return cursor.advanceExact(target);
        }

        @Override
        public int docID() {
            return cursor.docID();
        }

        @Override
        public int nextDoc() {
            return advance(docID() + 1);
        }

        @Override
        public int advance(int target) {
            return cursor.advance(target);
        }

        @Override
        public long cost() {
            return cursor.cost();
        }
    }

    static final class SortedSet extends SortedSetDocValues {
        private final ColumnCursor cursor;
        private final TermTable.View terms;
        private final BytesRef term = new BytesRef();
        private int[] ordinals = new int[1];
        private int ordinalCount;
        private int readCount;

        SortedSet(ColumnCursor cursor, TermTable.View terms) {
            this.cursor = cursor;
            this.terms = terms;
        }

        @Override
        public int docValueCount() {
            return ordinalCount;
        }

        @Override
        public long nextOrd() {
            return ordinals[readCount++];
        }

        @Override
        public BytesRef lookupOrd(long ordinal) {
            return terms.getTerm(terms.getSortedIds()[(int) ordinal], term);
        }

        @Override
        public long getValueCount() {
            return terms.getTermCount();
        }

        @Override
        public boolean advanceExact(int target) {
            if (!cursor.advanceExact(target)) {
                return false;
            }
            readOrdinals();
            return true;
        }

        @Override
        public int docID() {
            return cursor.docID();
        }

        @Override
        public int nextDoc() {
            return advance(docID() + 1);
        }

        @Override
        public int advance(int target) {
            if (cursor.advance(target) != NO_MORE_DOCS) {
                readOrdinals();
            }
            return cursor.docID();
        }

        @Override
        public long cost() {
            return cursor.cost();
        }

        private void readOrdinals() {
            int valueCount = cursor.docValueCount();
            int[] ordinalsByTermId = terms.getOrdinals();
            ordinals = ArrayUtil.growNoCopy(ordinals, valueCount);
            for (int index = 0; index < valueCount; index++) {
                ordinals[index] = ordinalsByTermId[(int) cursor.getValue(index)];
            }
            if (valueCount > 1) {
                Arrays.sort(ordinals, 0, valueCount);
            }
            ordinalCount = 1;
            for (int index = 1; index < valueCount; index++) {
                if (ordinals[index] != ordinals[ordinalCount - 1]) {
                    ordinals[ordinalCount++] = ordinals[index];
                }
            }
            readCount = 0;
        }
    }
}
