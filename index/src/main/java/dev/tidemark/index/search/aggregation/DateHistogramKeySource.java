package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.aggregation.DateHistogramAggregation;
import java.io.IOException;
import java.util.Arrays;

/** Reads the keys of a {@code date_histogram} aggregation. */
record DateHistogramKeySource(DateHistogramAggregation histogram, RoundingCache cache) implements KeySource {
    @Override
    public KeyReader openSegment(CachedSegment segment) throws IOException {
        ValueReader reader = ValueReader.openReader(histogram.getInput(), segment);
        if (reader.isSingleValued() && !histogram.hasHardBounds()) {
            Column column = reader.getColumn();
            return (docIds, count, keys) -> {
                if (column != null && column.isMonotonic() && tryFillKeys(column, docIds, count, keys)) {
                    return;
                }
                reader.readBlock(docIds, count, keys);
                for (int i = 0; i < keys.count; i++) {
                    keys.values[i] = cache.roundDown(keys.values[i]);
                }
            };
        }
        return (docIds, count, keys) -> {
            for (int row = 0; row < count; row++) {
                int valueCount = reader.readDocument(docIds[row]);
                long previousKey = Long.MIN_VALUE;
                for (int i = 0; i < valueCount; i++) {
                    long key = cache.roundDown(reader.values[i]);
                    if ((i == 0 || key != previousKey) && histogram.isWithinHardBounds(key)) {
                        keys.addValue(row, key);
                    }
                    previousKey = key;
                }
            }
        };
    }

    /** In a segment that is sorted by the field, a block's first and last document can show that all have one key. */
    private boolean tryFillKeys(Column column, int[] docIds, int count, RowBlock keys) {
        long first = column.readValue(docIds[0], 0);
        long last = column.readValue(docIds[count - 1], 0);
        long key = cache.roundDown(first);
        if (key != cache.roundDown(last)
                || !histogram.getRounding().isWithinOneBucket(Math.min(first, last), Math.max(first, last))) {
            return false;
        }
        for (int row = 0; row < count; row++) {
            keys.rows[row] = row;
        }
        Arrays.fill(keys.values, 0, count, key);
        keys.count = count;
        return true;
    }
}
