package dev.tidemark.index.build;

import dev.tidemark.index.runtime.YieldCounter;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.OrdinalMap;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongBitSet;
import org.apache.lucene.util.packed.PackedInts;

/** The sorted-set doc values of one field of a {@link Selection}, without the terms that only other documents have. */
final class TermColumn {
    private final SortedSetDocValues[] dictionaries;
    private final NumberColumn ordinals;
    private final YieldCounter yields = new YieldCounter();
    private final OrdinalMap ordinalMap;

    /** {@code buffer} is that of a {@link NumberColumn}. */
    TermColumn(Selection selection, String fieldName, long[] buffer) throws IOException {
        List<LeafReader> inputs = selection.getInputs();
        dictionaries = new SortedSetDocValues[inputs.size()];
        LongBitSet[] usedOrdinals = new LongBitSet[inputs.size()];
        for (int index = 0; index < inputs.size(); index++) {
            dictionaries[index] = DocValues.getSortedSet(inputs.get(index), fieldName);
            usedOrdinals[index] = new LongBitSet(dictionaries[index].getValueCount());
        }
        ordinals = new NumberColumn(
                selection,
                input -> new InputOrdinals(DocValues.getSortedSet(input, fieldName)),
                buffer,
                (inputIndex, ordinal) -> usedOrdinals[inputIndex].set(ordinal));
        TermsEnum[] usedTerms = new TermsEnum[inputs.size()];
        long[] termCounts = new long[inputs.size()];
        for (int index = 0; index < inputs.size(); index++) {
            usedTerms[index] = new UsedTerms(dictionaries[index].termsEnum(), usedOrdinals[index]);
            termCounts[index] = usedOrdinals[index].cardinality();
        }
        ordinalMap = OrdinalMap.build(null, usedTerms, termCounts, PackedInts.DEFAULT);
        ordinals.mapValues(ordinalMap::getGlobalOrds);
    }

    /** The results share the cursors over the terms. */
    SortedSetDocValues openValues() throws IOException {
        return new Cursor(ordinals.openValues());
    }

    private final class UsedTerms extends FilteredTermsEnum {
        private final LongBitSet usedOrdinals;

        UsedTerms(TermsEnum terms, LongBitSet usedOrdinals) {
            super(terms, false);
            this.usedOrdinals = usedOrdinals;
        }

        @Override
        protected AcceptStatus accept(BytesRef term) throws IOException {
            yields.countStep();
            return usedOrdinals.get(ord()) ? AcceptStatus.YES : AcceptStatus.NO;
        }
    }

    private static final class InputOrdinals extends SortedNumericDocValues {
        private final SortedSetDocValues values;

        InputOrdinals(SortedSetDocValues values) {
            this.values = values;
        }

        @Override
        public long nextValue() throws IOException {
            return values.nextOrd();
        }

        @Override
        public int docValueCount() {
            return values.docValueCount();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return values.advanceExact(target);
        }

        @Override
        public int docID() {
            return values.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return values.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return values.advance(target);
        }

        @Override
        public long cost() {
            return values.cost();
        }
    }

    private final class Cursor extends SortedSetDocValues {
        private final SortedNumericDocValues numbers;

        Cursor(SortedNumericDocValues numbers) {
            this.numbers = numbers;
        }

        @Override
        public BytesRef lookupOrd(long ordinal) throws IOException {
            yields.countStep();
            return dictionaries[ordinalMap.getFirstSegmentNumber(ordinal)].lookupOrd(
                    ordinalMap.getFirstSegmentOrd(ordinal));
        }

        @Override
        public long getValueCount() {
            return ordinalMap.getValueCount();
        }

        @Override
        public long nextOrd() throws IOException {
            return numbers.nextValue();
        }

        @Override
        public int docValueCount() {
            return numbers.docValueCount();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return numbers.advanceExact(target);
        }

        @Override
        public int docID() {
            return numbers.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return numbers.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return numbers.advance(target);
        }

        @Override
        public long cost() {
            return numbers.cost();
        }
    }
}
