package dev.tidemark.index.build;

import dev.tidemark.index.runtime.YieldCounter;
import java.io.IOException;
import java.util.function.IntFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.LongValues;
import org.jspecify.annotations.Nullable;

/**
 * One column of longs of a {@link Selection}. Lucene's writers read a column several times, so single values are copied to the heap,
 * which takes 8 bytes per document. A column with several values per document is read from the inputs each time.
 */
final class NumberColumn {
    /** Receives each value once. */
    interface ValueVisitor {
        void visitValue(int inputIndex, long value);
    }

    private final Selection selection;
    private final YieldCounter yields = new YieldCounter();
    private final long[] lastValues;
    private final SelectedValues<SortedNumericDocValues> documents;
    private IntFunction<LongValues> mappings = _ -> LongValues.IDENTITY;
    private long valueCount;

    /** {@code buffer} has one element per document of {@code selection}. It is in use as long as this column is. */
    NumberColumn(
            Selection selection,
            IOFunction<LeafReader, SortedNumericDocValues> opener,
            long[] buffer,
            ValueVisitor visitor)
            throws IOException {
        this.selection = selection;
        lastValues = buffer;
        documents = new SelectedValues<>(selection, opener, (docId, inputIndex, values) -> {
            for (int remainingCount = values.docValueCount(); remainingCount > 0; remainingCount--) {
                buffer[docId] = values.nextValue();
                visitor.visitValue(inputIndex, buffer[docId]);
                valueCount++;
            }
        });
    }

    /** Returns a column of at most one value per document. {@code opener} returns null for an input without it. */
    static NumberColumn readSingleValues(
            Selection selection, IOFunction<LeafReader, @Nullable NumericDocValues> opener, long[] buffer)
            throws IOException {
        return new NumberColumn(
                selection,
                input -> {
                    NumericDocValues values = opener.apply(input);
                    return values == null ? DocValues.emptySortedNumeric() : DocValues.singleton(values);
                },
                buffer,
                (_, _) -> {});
    }

    long getValueCount() {
        return valueCount;
    }

    /** Replaces each value by what its input's mapping returns for it. Each mapping keeps the order. It is called at most once. */
    void mapValues(IntFunction<LongValues> mappingsByInput) {
        mappings = mappingsByInput;
        for (int docId = documents.findNextDocId(0);
                docId < lastValues.length;
                docId = documents.findNextDocId(docId + 1)) {
            yields.countStep();
            lastValues[docId] = mappings.apply(selection.getInputIndex(docId)).get(lastValues[docId]);
        }
    }

    SortedNumericDocValues openValues() throws IOException {
        return valueCount == documents.getDocCount()
                ? DocValues.singleton(openSingleValues())
                : new Cursor(documents.openLookup());
    }

    /** No document has several values. */
    NumericDocValues openSingleValues() throws IOException {
        return SortedNumericSelector.wrap(new Cursor(null), SortedNumericSelector.Type.MIN, SortField.Type.LONG);
    }

    private final class Cursor extends SortedNumericDocValues {
        private final SelectedValues.@Nullable Lookup<SortedNumericDocValues> lookup;

        /** Null if the values are on the heap. */
        private @Nullable SortedNumericDocValues inputValues;

        private int docId = -1;

        Cursor(SelectedValues.@Nullable Lookup<SortedNumericDocValues> lookup) {
            this.lookup = lookup;
        }

        @Override
        public long nextValue() throws IOException {
            return inputValues == null
                    ? lastValues[docId]
                    : mappings.apply(selection.getInputIndex(docId)).get(inputValues.nextValue());
        }

        @Override
        public int docValueCount() {
            return inputValues == null ? 1 : inputValues.docValueCount();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            docId = target;
            return documents.hasValue(target) && advance(target) == target;
        }

        @Override
        public int docID() {
            return docId;
        }

        @Override
        public int nextDoc() throws IOException {
            return advance(docId + 1);
        }

        @Override
        public int advance(int target) throws IOException {
            yields.countStep();
            docId = documents.findNextDocId(target);
            if (lookup != null && docId != NO_MORE_DOCS) {
                inputValues = lookup.seekDocument(docId);
            }
            return docId;
        }

        @Override
        public long cost() {
            return documents.getDocCount();
        }
    }
}
