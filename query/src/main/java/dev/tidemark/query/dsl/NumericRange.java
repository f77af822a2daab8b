package dev.tidemark.query.dsl;

import org.apache.lucene.document.LongField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.search.Query;

/** Both bounds are inclusive. */
public record NumericRange(String fieldName, long lowest, long highest) implements ColumnCondition {
    @Override
    public boolean containsValue(long value) {
        return value >= lowest && value <= highest;
    }

    @Override
    public long[] listKeyRanges() {
        return new long[] {lowest, highest};
    }

    @Override
    public Query createLuceneQuery(boolean indexed) {
        return indexed
                ? LongField.newRangeQuery(fieldName, lowest, highest)
                : SortedNumericDocValuesField.newSlowRangeQuery(fieldName, lowest, highest);
    }
}
