package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.aggregation.NumericValues;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads the encoded numbers, or the term ordinals, of one field in one segment, from the heap copy if there is one. Doc
 * ids must not decrease between calls. Not thread-safe.
 */
final class ValueReader {
    private final @Nullable Column column;
    private final SortedNumericDocValues numbers;
    private final @Nullable SortedSetDocValues ordinals;
    private final boolean singleValued;
    private final boolean convertsToDouble;
    private final @Nullable Long missingValue;

    /** The result of {@link #readDocument}. */
    long[] values = new long[1];

    /** A document without a value has {@code missingValue}, unless that is null. */
    ValueReader(CachedSegment segment, String fieldName, boolean keyword, @Nullable Long missingValue)
            throws IOException {
        this(segment, fieldName, keyword, missingValue, false);
    }

    /** With {@code convertsToDouble}, the field's integers are returned as encoded doubles. */
    ValueReader(
            CachedSegment segment,
            String fieldName,
            boolean keyword,
            @Nullable Long missingValue,
            boolean convertsToDouble)
            throws IOException {
        this.missingValue = missingValue;
        this.convertsToDouble = convertsToDouble;
        column = convertsToDouble ? null : Workspace.getCurrent().findColumn(segment, fieldName);
        ordinals = column == null && keyword ? DocValues.getSortedSet(segment.getReader(), fieldName) : null;
        numbers = column == null && !keyword
                ? DocValues.getSortedNumeric(segment.getReader(), fieldName)
                : DocValues.emptySortedNumeric();
        singleValued = ordinals == null
                ? DocValues.unwrapSingleton(numbers) != null
                : DocValues.unwrapSingleton(ordinals) != null;
    }

    /** Reads the numbers of {@code column}. */
    ValueReader(Column column, @Nullable Long missingValue) {
        this.column = column;
        this.missingValue = missingValue;
        numbers = DocValues.emptySortedNumeric();
        ordinals = null;
        singleValued = true;
        convertsToDouble = false;
    }

    @Nullable
    Column getColumn() {
        return column;
    }

    boolean isSingleValued() {
        return singleValued;
    }

    /** Reads the values of the first {@code count} {@code docIds} into the empty {@code output}. Needs {@link #isSingleValued}. */
    void readBlock(int[] docIds, int count, RowBlock output) throws IOException {
        if (column == null) {
            for (int row = 0; row < count; row++) {
                if (readDocument(docIds[row]) > 0) {
                    output.addValue(row, values[0]);
                }
            }
        } else if (missingValue == null) {
            output.count = column.readPresentValues(docIds, count, output.rows, output.values);
        } else {
            long defaultValue = missingValue;
            for (int row = 0; row < count; row++) {
                output.rows[row] = row;
                output.values[row] = column.readValue(docIds[row], defaultValue);
            }
            output.count = count;
        }
    }

    /** As {@link #readBlock}, for any number of values in a document. */
    void readAllValues(int[] docIds, int count, RowBlock output) throws IOException {
        if (singleValued) {
            readBlock(docIds, count, output);
            return;
        }
        for (int row = 0; row < count; row++) {
            int valueCount = readDocument(docIds[row]);
            for (int i = 0; i < valueCount; i++) {
                output.addValue(row, values[i]);
            }
        }
    }

    /** Reads a document's values into {@link #values}, ascending, and returns their number. */
    int readDocument(int docId) throws IOException {
        int valueCount;
        if (column != null) {
            values[0] = column.readValue(docId, 0);
            valueCount = column.hasValue(docId) ? 1 : 0;
        } else if (ordinals != null) {
            valueCount = ordinals.advanceExact(docId) ? ordinals.docValueCount() : 0;
            values = ArrayUtil.growNoCopy(values, valueCount);
            for (int i = 0; i < valueCount; i++) {
                values[i] = ordinals.nextOrd();
            }
        } else {
            valueCount = numbers.advanceExact(docId) ? numbers.docValueCount() : 0;
            values = ArrayUtil.growNoCopy(values, valueCount);
            for (int i = 0; i < valueCount; i++) {
                long value = numbers.nextValue();
                values[i] = convertsToDouble ? NumericType.DOUBLE.encodeDouble((double) value) : value;
            }
        }
        if (valueCount == 0 && missingValue != null) {
            values[valueCount++] = missingValue;
        }
        return valueCount;
    }

    static ValueReader openReader(NumericValues input, CachedSegment segment) throws IOException {
        return new ValueReader(
                segment, input.fieldName(), false, input.missingValue(), input.type() != input.storedType());
    }
}
