package dev.tidemark.index.search.sort;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * One criterion of a sort. A document's value in it is a {@code Long} or a {@code BytesRef}, whose natural order is the
 * ascending order, and which is comparable across segments and shards.
 */
public sealed interface SortColumn
        permits SortColumn.Score, SortColumn.SeqNo, SortColumn.Numeric, DistanceColumn, TermColumn {
    boolean descending();

    Reader openReader(CachedSegment segment, Scorable scorer) throws IOException;

    /** Converts an element of {@code search_after}, or throws {@link IllegalArgumentException}. */
    Object parseValue(JsonNode json);

    void writeValue(Object value, JsonGenerator generator);

    /**
     * Returns a filter for at least the documents whose value is within the inclusive bounds, if the index can provide one. A
     * null bound is open.
     */
    default @Nullable Query createFilter(@Nullable Object lowest, @Nullable Object highest) {
        return null;
    }

    /** The values of one segment. Doc ids must not decrease between calls. */
    interface Reader {
        Object readValue(int docId) throws IOException;

        /** Compares the document's value with {@code value}, in ascending order, without allocating. */
        int compareValue(int docId, Object value) throws IOException;
    }

    /** A reader of {@code Long} values. */
    interface LongReader extends Reader {
        long readLong(int docId) throws IOException;

        /** Keeps at least the documents whose value is within the inclusive bounds, and returns their number. */
        default int retainDocuments(int[] docIds, int count, long lowest, long highest) {
            return count;
        }

        default void readLongs(int[] docIds, int count, long[] values) throws IOException {
            for (int i = 0; i < count; i++) {
                values[i] = readLong(docIds[i]);
            }
        }

        @Override
        default Object readValue(int docId) throws IOException {
            return readLong(docId);
        }

        @Override
        default int compareValue(int docId, Object value) throws IOException {
            return Long.compare(readLong(docId), (Long) value);
        }
    }

    /** A reader of a heap copy. */
    record ColumnReader(Column column, long missingValue) implements LongReader {
        @Override
        public long readLong(int docId) {
            return column.readValue(docId, missingValue);
        }

        @Override
        public int retainDocuments(int[] docIds, int count, long lowest, long highest) {
            return !column.isDense() && missingValue >= lowest && missingValue <= highest
                    ? count
                    : Workspace.getCurrent().retainRange(column, docIds, count, lowest, highest);
        }

        @Override
        public void readLongs(int[] docIds, int count, long[] values) {
            column.readValues(docIds, count, missingValue, values);
        }
    }

    /** How a document with several values is reduced to one. */
    enum Mode {
        MIN,
        MAX,
        SUM,
        AVG,
        MEDIAN;

        double reduceValues(double[] values) {
            Arrays.sort(values);
            return switch (this) {
                case MIN -> values[0];
                case MAX -> values[values.length - 1];
                case SUM -> Arrays.stream(values).reduce(0, Double::sum);
                case AVG -> SUM.reduceValues(values) / values.length;
                case MEDIAN -> (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
            };
        }

        /** {@code values} ascend. A half rounds up, and a sum beyond the range of a long saturates. */
        private long reduceValues(long[] values) {
            return switch (this) {
                case MIN -> values[0];
                case MAX -> values[values.length - 1];
                case SUM -> divideSum(values, 1);
                case AVG -> divideSum(values, values.length);
                case MEDIAN -> divideSum(new long[] {values[(values.length - 1) / 2], values[values.length / 2]}, 2);
            };
        }

        private static long divideSum(long[] values, int divisor) {
            BigDecimal sum = BigDecimal.valueOf(divisor / 2);
            for (long value : values) {
                sum = sum.add(BigDecimal.valueOf(value));
            }
            return clampToLong(sum.divide(BigDecimal.valueOf(divisor), RoundingMode.FLOOR));
        }

        private static long clampToLong(BigDecimal value) {
            return value.max(BigDecimal.valueOf(Long.MIN_VALUE))
                    .min(BigDecimal.valueOf(Long.MAX_VALUE))
                    .longValue();
        }
    }

    /** The relevance score. */
    record Score(boolean descending) implements SortColumn {
        static float decodeScore(Object value) {
            return NumericUtils.sortableIntToFloat(((Long) value).intValue());
        }

        @Override
        public LongReader openReader(CachedSegment segment, Scorable scorer) {
            return _ -> NumericUtils.floatToSortableInt(scorer.score());
        }

        @Override
        public Object parseValue(JsonNode json) {
            return NumericType.FLOAT.parseNumber(json.asString(), RoundingMode.DOWN);
        }

        @Override
        public void writeValue(Object value, JsonGenerator generator) {
            generator.writeNumber(decodeScore(value));
        }
    }

    /**
     * A log position of the document. It is unique, and the same on every replica.
     *
     * @param fieldName {@link StoredDocuments#CONTENT_SEQ_NO_FIELD} or {@link StoredDocuments#UPDATE_SEQ_NO_FIELD}
     */
    record SeqNo(String fieldName, boolean descending) implements SortColumn {
        @Override
        public LongReader openReader(CachedSegment segment, Scorable scorer) throws IOException {
            Column column = segment.findColumn(fieldName);
            if (column != null) {
                return new ColumnReader(column, 0);
            }
            StoredDocuments documents = new StoredDocuments(segment.getReader());
            return segment.getState().hasUpdates(fieldName) ? documents::readUpdateSeqNo : documents::readContentSeqNo;
        }

        @Override
        public Query createFilter(@Nullable Object lowest, @Nullable Object highest) {
            return new ColumnQuery(createRange(fieldName, lowest, highest), false);
        }

        @Override
        public Object parseValue(JsonNode json) {
            return NumericType.LONG.parseNumber(json.asString(), RoundingMode.UNNECESSARY);
        }

        @Override
        public void writeValue(Object value, JsonGenerator generator) {
            generator.writeNumber((Long) value);
        }
    }

    /** A number, date or boolean field. */
    record Numeric(NumericMapping field, boolean descending, Mode mode, long missingValue) implements SortColumn {
        @Override
        public LongReader openReader(CachedSegment segment, Scorable scorer) throws IOException {
            Column column = Workspace.getCurrent().findColumn(segment, resolveColumnName(segment));
            if (column != null) {
                return new ColumnReader(column, missingValue);
            }
            SortedNumericDocValues values = DocValues.getSortedNumeric(segment.getReader(), field.getName());
            NumericDocValues singleValues = DocValues.unwrapSingleton(values);
            if (singleValues != null) {
                return docId -> singleValues.advanceExact(docId) ? singleValues.longValue() : missingValue;
            }
            return docId -> values.advanceExact(docId) ? selectValue(values) : missingValue;
        }

        @Override
        public @Nullable Query createFilter(@Nullable Object lowest, @Nullable Object highest) {
            NumericRange range = createRange(field.getName(), lowest, highest);
            return (mode == Mode.MIN || mode == Mode.MAX) && !range.containsValue(missingValue)
                    ? new ColumnQuery(range, field.isIndexed() && field.getType() != NumericType.BOOLEAN)
                    : null;
        }

        /** Returns the field of the rows that has, or would have, the sort values of {@code segment}. */
        String resolveColumnName(CachedSegment segment) throws IOException {
            String name = field.getName();
            PathVersion paths = segment.findPaths();
            if ((paths != null && paths.findColumn(name) != null) || !segment.hasNumberArrays(name)) {
                return name;
            }
            return switch (mode) {
                case MIN -> DerivedFields.getMinimumName(name);
                case MAX -> DerivedFields.getMaximumName(name);
                case SUM, AVG, MEDIAN -> name;
            };
        }

        private long selectValue(SortedNumericDocValues values) throws IOException {
            int valueCount = values.docValueCount();
            if (mode == Mode.MIN || mode == Mode.MAX || valueCount == 1) {
                for (int i = 1; mode == Mode.MAX && i < valueCount; i++) {
                    values.nextValue();
                }
                return values.nextValue();
            }
            NumericType type = field.getType();
            long[] encoded = new long[valueCount];
            for (int i = 0; i < valueCount; i++) {
                encoded[i] = values.nextValue();
            }
            return type.isFloatingPoint()
                    ? type.encodeDouble(mode.reduceValues(Arrays.stream(encoded)
                            .mapToDouble(type::decodeDouble)
                            .toArray()))
                    : mode.reduceValues(encoded);
        }

        @Override
        public Object parseValue(JsonNode json) {
            NumericType type = field.getType();
            if (type.isFloatingPoint()) {
                // A float that is parsed as a double would be rounded twice.
                return type.encodeDouble(
                        type == NumericType.FLOAT
                                ? (double) Float.parseFloat(json.asString())
                                : Double.parseDouble(json.asString()));
            }
            // A missing value sorts as the highest or lowest long, which a client that parses doubles rounds to 2^63.
            double approximation = json.isNumber() ? Double.parseDouble(json.asString()) : json.asDouble(0);
            if (Math.abs(approximation) == 0x1p63) {
                return Mode.clampToLong(new BigDecimal(json.asString().trim()));
            }
            return json.isNumber()
                    ? NumericType.LONG.parseNumber(json.asString(), RoundingMode.DOWN)
                    : field.parseValue(json.asString());
        }

        @Override
        public void writeValue(Object value, JsonGenerator generator) {
            switch (field.getType()) {
                case FLOAT -> generator.writeNumber((float) NumericType.FLOAT.decodeDouble((Long) value));
                case DOUBLE -> generator.writeNumber(NumericType.DOUBLE.decodeDouble((Long) value));
                default -> generator.writeNumber((Long) value);
            }
        }
    }

    private static NumericRange createRange(String fieldName, @Nullable Object lowest, @Nullable Object highest) {
        return new NumericRange(
                fieldName,
                lowest == null ? Long.MIN_VALUE : (Long) lowest,
                highest == null ? Long.MAX_VALUE : (Long) highest);
    }
}
