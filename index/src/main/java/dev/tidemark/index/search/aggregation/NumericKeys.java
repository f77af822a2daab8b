package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.aggregation.NumericValues;
import java.io.IOException;

/** Reads the keys of a {@code terms} aggregation of numbers, which are the encoded values. */
record NumericKeys(NumericValues input) implements KeySource {
    @Override
    public KeyReader openSegment(CachedSegment segment) throws IOException {
        ValueReader reader = ValueReader.openReader(input, segment);
        if (reader.isSingleValued()) {
            return reader::readBlock;
        }
        return (docIds, count, keys) -> {
            for (int row = 0; row < count; row++) {
                int valueCount = reader.readDocument(docIds[row]);
                for (int i = 0; i < valueCount; i++) {
                    if (i == 0 || reader.values[i] != reader.values[i - 1]) {
                        keys.addValue(row, reader.values[i]);
                    }
                }
            }
        };
    }
}
