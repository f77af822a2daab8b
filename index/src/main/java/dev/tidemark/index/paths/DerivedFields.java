package dev.tidemark.index.paths;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;

/**
 * The single-valued fields by which rows represent a field that has arrays in a segment: the minimum and the maximum of
 * numbers, and a keyword's set of ordinals as words of bits. Their names start with a dot, as no mapped field's name does.
 * See journal/cars.md.
 */
public final class DerivedFields {
    /** Bit {@code i} of word {@code k} stands for the ordinal {@code k * TERMS_PER_WORD + i}. A document without bits has no value. */
    public static final int TERMS_PER_WORD = Long.SIZE - 1;

    private static final String MINIMUM_PREFIX = ".min.";
    private static final String MAXIMUM_PREFIX = ".max.";
    private static final String TERM_BITS_PREFIX = ".bits";

    private DerivedFields() {}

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
        if (isTermBits(name)) {
            return DocValues.singleton(
                    new TermBits(DocValues.getSortedSet(segment, getSourceName(name)), getFirstOrdinal(name)));
        }
        SortedNumericDocValues numbers = DocValues.getSortedNumeric(segment, getSourceName(name));
        SortedNumericSelector.Type selector =
                name.startsWith(MINIMUM_PREFIX) ? SortedNumericSelector.Type.MIN : SortedNumericSelector.Type.MAX;
        return isDerived(name)
                ? DocValues.singleton(SortedNumericSelector.wrap(numbers, selector, SortField.Type.LONG))
                : numbers;
    }

    /** {@link #longValue} may be called once for each document. */
    private static final class TermBits extends NumericDocValues {
        private final SortedSetDocValues terms;
        private final long firstOrdinal;

        TermBits(SortedSetDocValues terms, long firstOrdinal) {
            this.terms = terms;
            this.firstOrdinal = firstOrdinal;
        }

        @Override
        public long longValue() throws IOException {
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
