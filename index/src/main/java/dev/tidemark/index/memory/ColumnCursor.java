package dev.tidemark.index.memory;

import java.util.Arrays;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.LongsRef;

/** Iterates over the documents of a reader that have values in a column. */
final class ColumnCursor extends SortedNumericDocValues {
    private final LongColumn.View column;
    private final int docCount;
    private int docId = -1;
    private int startIndex;
    private int valueCount;
    private int readCount;
    private long[] sortedValues = LongsRef.EMPTY_LONGS;

    /** {@code column} is in {@code order} already. */
    ColumnCursor(LongColumn.View column, DocumentOrder order) {
        this.column = column;
        docCount = order.getDocCount();
    }

    @Override
    public boolean advanceExact(int target) {
        docId = target;
        readCount = 0;

        startIndex = column.getStartIndex(target);
        valueCount = column.getStartIndex(target + 1) - startIndex;
        return valueCount > 0;
    }

    @Override
    public int docValueCount() {
        return valueCount;
    }

    /** Returns a value of the current document, in the order in which they were added. */
    long getValue(int index) {
        return column.values()[startIndex + index];
    }

    /** Returns the values of the current document one by one, ascending. */
    @Override
    public long nextValue() {
        if (valueCount == 1) {
            return getValue(0);
        }
        if (readCount == 0) {
            sortedValues = Arrays.copyOfRange(column.values(), startIndex, startIndex + valueCount);
            Arrays.sort(sortedValues);
        }
        return sortedValues[readCount++];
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
        for (int candidate = target; candidate < docCount; candidate++) {
            if (advanceExact(candidate)) {
                return candidate;
            }
        }
        docId = NO_MORE_DOCS;
        return docId;
    }

    @Override
    public long cost() {
        return column.docCount();
    }
}
