package dev.tidemark.index.search.sort;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A sort by a keyword field or by {@code _id}. A value is a marker byte that orders missing values, followed, if the
 * value is present, by its UTF-8 bytes.
 */
record TermColumn(String fieldName, boolean indexed, boolean descending, boolean selectMaximum, BytesRef missingValue)
        implements SortColumn {
    static final BytesRef MISSING_LOWEST = new BytesRef(new byte[] {0});
    static final BytesRef MISSING_HIGHEST = new BytesRef(new byte[] {2});
    private static final byte PRESENT = 1;

    /** The automaton of a range has states for each byte of its bounds. */
    private static final int MAX_BOUND_BYTES = 256;

    static BytesRef encodeTerm(BytesRef term) {
        byte[] value = new byte[term.length + 1];
        value[0] = PRESENT;
        System.arraycopy(term.bytes, term.offset, value, 1, term.length);
        return new BytesRef(value);
    }

    private static BytesRef decodeTerm(BytesRef value) {
        return new BytesRef(value.bytes, 1, value.length - 1);
    }

    @Override
    public Reader openReader(CachedSegment segment, Scorable scorer) throws IOException {
        if (fieldName.equals(StoredDocuments.ID_FIELD)) {
            return new IdReader(new StoredDocuments(segment.getReader()));
        }
        return new OrdinalReader(
                SortedSetSelector.wrap(
                        DocValues.getSortedSet(segment.getReader(), fieldName),
                        selectMaximum ? SortedSetSelector.Type.MAX : SortedSetSelector.Type.MIN),
                missingValue);
    }

    @Override
    public @Nullable Query createFilter(@Nullable Object lowest, @Nullable Object highest) {
        if ((lowest == null || missingValue.compareTo((BytesRef) lowest) >= 0)
                && (highest == null || missingValue.compareTo((BytesRef) highest) <= 0)) {
            return null;
        }
        BytesRef lowestTerm = convertBound((BytesRef) lowest);
        BytesRef highestTerm = convertBound((BytesRef) highest);
        return indexed && (lowest == null) == (lowestTerm == null) && (highest == null) == (highestTerm == null)
                ? new TermRangeQuery(fieldName, lowestTerm, highestTerm, true, true)
                : null;
    }

    /** Keeps at least the documents that do not sort after {@code worst}. {@code reader} is from {@link #openReader}. */
    int retainDocuments(CachedSegment segment, Reader reader, int[] docIds, int count, BytesRef worst)
            throws IOException {
        int missingOrder = descending ? worst.compareTo(missingValue) : missingValue.compareTo(worst);
        if (!(reader instanceof OrdinalReader ordinalReader) || missingOrder <= 0) {
            return count;
        }
        Column ordinals = Workspace.getCurrent().findColumn(segment, fieldName);
        if (ordinals == null) {
            return count;
        }
        long ordinal = ordinalReader.findPosition(worst) >> 1;
        return Workspace.getCurrent()
                .retainRange(ordinals, docIds, count, descending ? ordinal : -1, descending ? Long.MAX_VALUE : ordinal);
    }

    /** Returns null for a missing or a long value. */
    private static @Nullable BytesRef convertBound(@Nullable BytesRef value) {
        return value == null || value.bytes[0] != PRESENT || value.length > MAX_BOUND_BYTES ? null : decodeTerm(value);
    }

    @Override
    public Object parseValue(JsonNode json) {
        return json.isNull() ? missingValue : encodeTerm(new BytesRef(json.asString()));
    }

    @Override
    public void writeValue(Object value, JsonGenerator generator) {
        if (((BytesRef) value).bytes[0] == PRESENT) {
            generator.writeString(decodeTerm((BytesRef) value).utf8ToString());
        } else {
            generator.writeNull();
        }
    }

    private record IdReader(StoredDocuments documents) implements Reader {
        @Override
        public BytesRef readValue(int docId) throws IOException {
            return encodeTerm(new BytesRef(documents.readPut(docId, 0).id()));
        }

        @Override
        public int compareValue(int docId, Object value) throws IOException {
            return readValue(docId).compareTo((BytesRef) value);
        }
    }

    /** Compares by ordinal: the value to compare with rarely changes, so its ordinal is looked up once. */
    private static final class OrdinalReader implements Reader {
        private final SortedDocValues terms;
        private final BytesRef missingValue;
        private @Nullable Object comparedValue;

        /** Twice the ordinal of {@code comparedValue}; odd if it lies between two terms of this segment. */
        private long comparedPosition;

        OrdinalReader(SortedDocValues terms, BytesRef missingValue) {
            this.terms = terms;
            this.missingValue = missingValue;
        }

        @Override
        public Object readValue(int docId) throws IOException {
            return terms.advanceExact(docId) ? encodeTerm(terms.lookupOrd(terms.ordValue())) : missingValue;
        }

        @Override
        public int compareValue(int docId, Object value) throws IOException {
            BytesRef term = (BytesRef) value;
            if (!terms.advanceExact(docId)) {
                return missingValue.compareTo(term);
            }
            if (term.bytes[0] != PRESENT) {
                return Byte.compare(PRESENT, term.bytes[0]);
            }
            return Long.compare(2L * terms.ordValue(), findPosition(term));
        }

        private long findPosition(BytesRef term) throws IOException {
            if (!term.equals(comparedValue)) {
                int ordinal = terms.lookupTerm(decodeTerm(term));
                comparedValue = term;
                comparedPosition = ordinal >= 0 ? 2L * ordinal : 2L * (-ordinal - 1) - 1;
            }
            return comparedPosition;
        }
    }
}
