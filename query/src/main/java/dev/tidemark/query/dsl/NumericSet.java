package dev.tidemark.query.dsl;

import java.util.Arrays;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.LongsRef;

/** {@code values} ascend. */
record NumericSet(String fieldName, LongsRef values) implements ColumnCondition {
    static NumericSet fromValues(String fieldName, long[] values) {
        long[] sorted = Arrays.stream(values).sorted().distinct().toArray();
        return new NumericSet(fieldName, new LongsRef(sorted, 0, sorted.length));
    }

    @Override
    public long lowest() {
        return values.length == 0 ? 0 : values.longs[0];
    }

    @Override
    public long highest() {
        return values.length == 0 ? 0 : values.longs[values.length - 1];
    }

    @Override
    public boolean containsValue(long value) {
        return Arrays.binarySearch(values.longs, value) >= 0;
    }

    @Override
    public long[] listKeyRanges() {
        long[] ranges = new long[2 * values.length];
        Arrays.setAll(ranges, i -> values.longs[i / 2]);
        return ranges;
    }

    @Override
    public Query createLuceneQuery(boolean indexed) {
        return indexed
                ? LongField.newSetQuery(fieldName, values.longs)
                : SortedNumericDocValuesField.newSlowSetQuery(fieldName, values.longs);
    }
}
