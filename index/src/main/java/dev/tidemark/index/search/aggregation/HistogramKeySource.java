package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.aggregation.HistogramAggregation;
import dev.tidemark.query.aggregation.HistogramKeys;
import dev.tidemark.query.aggregation.NumericValues;
import java.io.IOException;

/** Reads the keys of a {@code histogram} aggregation. */
record HistogramKeySource(HistogramAggregation histogram, boolean allowsLargeKeys) implements KeySource {
    @Override
    public KeyReader openSegment(CachedSegment segment) throws IOException {
        NumericValues input = histogram.getInput();
        HistogramKeys bucketKeys = histogram.getBucketKeys();
        ValueReader reader = ValueReader.openReader(input, segment);
        if (reader.isSingleValued() && !histogram.hasHardBounds()) {
            return (docIds, count, keys) -> {
                reader.readBlock(docIds, count, keys);
                NumericType type = input.type();
                for (int i = 0; i < keys.count; i++) {
                    keys.values[i] = bucketKeys.computeKey(type.decodeDouble(keys.values[i]), allowsLargeKeys);
                }
            };
        }
        return (docIds, count, keys) -> {
            for (int row = 0; row < count; row++) {
                int valueCount = reader.readDocument(docIds[row]);
                long previousKey = Long.MIN_VALUE;
                for (int i = 0; i < valueCount; i++) {
                    double value = input.type().decodeDouble(reader.values[i]);
                    if (!histogram.isWithinHardBounds(value)) {
                        continue;
                    }
                    long key = bucketKeys.computeKey(value, allowsLargeKeys);
                    if (key != previousKey) {
                        keys.addValue(row, key);
                    }
                    previousKey = key;
                }
            }
        };
    }
}
