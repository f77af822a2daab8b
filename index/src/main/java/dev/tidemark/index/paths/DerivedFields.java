package dev.tidemark.index.paths;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.query.aggregation.CountAggregation;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;

/**
 * Single-valued fields that rows can hold in place of a mapped field: the minimum and the maximum of an array of numbers, an array of
 * keywords as words of bits, and the hash of a single keyword. Their names start with a dot, as no mapped field's name does.
 * See journal/cars.md.
 */
public final class DerivedFields {
    /** Bit {@code i} of word {@code k} stands for the ordinal {@code k * TERMS_PER_WORD + i}. A document without bits has no value. */
    public static final int TERMS_PER_WORD = Long.SIZE - 1;

    private static final String MINIMUM_PREFIX = ".min.";
    private static final String MAXIMUM_PREFIX = ".max.";
    private static final String TERM_BITS_PREFIX = ".bits";

    private static final String TERM_HASH_PREFIX = ".hash.";

    /** A build holds the hashes of all terms on the heap. */
    private static final long MAX_HASHED_TERM_COUNT = FixedPool.TERM_KEYS.getBytes() / Long.BYTES;

    private DerivedFields() {}

    /** Its values are results of {@link CountAggregation#hashTerm}. */
    public static String getTermHashName(String fieldName) {
        return TERM_HASH_PREFIX + fieldName;
    }

    public static String getMinimumName(String fieldName) {
        return MINIMUM_PREFIX + fieldName;
    }

    public static String getMaximumName(String fieldName) {
        return MAXIMUM_PREFIX + fieldName;
    }

    public static String getTermBitsName(String fieldName, int wordIndex) {
        return TERM_BITS_PREFIX + wordIndex + "." + fieldName;
    }

    /** Returns the mapped field from which {@code name} derives, or {@code name} if it is a mapped field. */
    public static String getSourceName(String name) {
        return isDerived(name) ? name.substring(name.indexOf('.', 1) + 1) : name;
    }

    public static boolean isDerived(String name) {
        return name.startsWith(".");
    }

    static boolean isTermBits(String name) {
        return name.startsWith(TERM_BITS_PREFIX);
    }

    static boolean isTermHash(String name) {
        return name.startsWith(TERM_HASH_PREFIX);
    }

    /** Returns whether {@code fieldName} is a keyword without arrays in {@code segment}, and has few enough terms. */
    static boolean canHashTerms(LeafReader segment, String fieldName) throws IOException {
        if (!hasType(segment, fieldName, DocValuesType.SORTED_SET)) {
            return false;
        }
        SortedSetDocValues terms = segment.getSortedSetDocValues(fieldName);
        return DocValues.unwrapSingleton(terms) != null && terms.getValueCount() <= MAX_HASHED_TERM_COUNT;
    }

    /** An update replaces a document's only value, which is also its minimum and its maximum. */
    static List<String> listUpdatedNames(String fieldName) {
        return List.of(fieldName, getMinimumName(fieldName), getMaximumName(fieldName));
    }

    /** Returns whether some document of {@code segment} has several numbers in {@code fieldName}. */
    public static boolean hasNumberArrays(LeafReader segment, String fieldName) throws IOException {
        return hasType(segment, fieldName, DocValuesType.SORTED_NUMERIC)
                && DocValues.unwrapSingleton(segment.getSortedNumericDocValues(fieldName)) == null;
    }

    /** Returns the number of terms that the word {@code name} has; at most 0 unless its keyword has arrays in {@code segment}. */
    static long countTermBits(LeafReader segment, String name) throws IOException {
        String fieldName = getSourceName(name);
        SortedSetDocValues terms =
                hasType(segment, fieldName, DocValuesType.SORTED_SET) ? segment.getSortedSetDocValues(fieldName) : null;
        return terms == null || DocValues.unwrapSingleton(terms) != null
                ? 0
                : Math.min(TERMS_PER_WORD, terms.getValueCount() - getFirstOrdinal(name));
    }

    private static boolean hasType(LeafReader segment, String fieldName, DocValuesType type) {
        FieldInfo field = segment.getFieldInfos().fieldInfo(fieldName);
        return field != null && field.getDocValuesType() == type;
    }

    private static long getFirstOrdinal(String name) {
        return TERMS_PER_WORD * Long.parseLong(name, TERM_BITS_PREFIX.length(), name.indexOf('.', 1), 10);
    }

    /** Returns the values of a mapped numeric field, or of any derived field. */
    public static SortedNumericDocValues openNumbers(LeafReader segment, String name) throws IOException {
        if (isTermBits(name) || isTermHash(name)) {
            SortedSetDocValues terms = DocValues.getSortedSet(segment, getSourceName(name));
            long firstOrdinal = isTermBits(name) ? getFirstOrdinal(name) : 0;
            long[] hashes = isTermHash(name) ? hashTerms(terms) : null;
            return DocValues.singleton(new TermValues(
                    terms, () -> hashes == null ? readTermBits(terms, firstOrdinal) : hashes[(int) terms.nextOrd()]));
        }
        SortedNumericDocValues numbers = DocValues.getSortedNumeric(segment, getSourceName(name));
        SortedNumericSelector.Type selector =
                name.startsWith(MINIMUM_PREFIX) ? SortedNumericSelector.Type.MIN : SortedNumericSelector.Type.MAX;
        return isDerived(name)
                ? DocValues.singleton(SortedNumericSelector.wrap(numbers, selector, SortField.Type.LONG))
                : numbers;
    }

    private static long readTermBits(SortedSetDocValues terms, long firstOrdinal) throws IOException {
        long bits = 0;
        for (int i = terms.docValueCount(); i > 0; i--) {
            long offset = terms.nextOrd() - firstOrdinal;
            if (offset >= TERMS_PER_WORD) {
                break;
            }
            bits |= offset < 0 ? 0 : 1L << offset;
        }
        return bits;
    }

    private static long[] hashTerms(SortedSetDocValues terms) throws IOException {
        long[] hashes = new long[Math.toIntExact(terms.getValueCount())];
        TermsEnum cursor = terms.termsEnum();
        for (int i = 0; i < hashes.length; i++) {
            if (i % RowTable.BATCH_SIZE == 0) {
                CurrentTask.yieldCpu();
            }
            hashes[i] = CountAggregation.hashTerm(cursor.next());
        }
        return hashes;
    }

    /** Computes a number from the ordinals of the current document. */
    private interface OrdinalReducer {
        long reduceOrdinals() throws IOException;
    }

    /** {@link #longValue} may be called once for each document. */
    private static final class TermValues extends NumericDocValues {
        private final SortedSetDocValues terms;
        private final OrdinalReducer reducer;

        TermValues(SortedSetDocValues terms, OrdinalReducer reducer) {
            this.terms = terms;
            this.reducer = reducer;
        }

        @Override
        public long longValue() throws IOException {
            return reducer.reduceOrdinals();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return terms.advanceExact(target);
        }

        @Override
        public int docID() {
            return terms.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return terms.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return terms.advance(target);
        }

        @Override
        public long cost() {
            return terms.cost();
        }
    }
}
