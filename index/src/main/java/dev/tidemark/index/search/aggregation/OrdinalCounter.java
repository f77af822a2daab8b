package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import java.io.IOException;
import java.util.List;

/**
 * Counts one segment's documents by term ordinal, so that an ordinal becomes a bucket once, and not for each document. Not
 * thread-safe.
 */
final class OrdinalCounter {
    /** Replaces the first {@code count} {@code ordinals} with their keys. */
    interface OrdinalConverter {
        void convertOrdinals(long[] ordinals, int count) throws IOException;
    }

    private final Column column;
    private final OrdinalConverter converter;

    /** Element 0 is for documents without a value. */
    private final int[] counts;

    OrdinalCounter(Column column, int termCount, OrdinalConverter converter) {
        this.column = column;
        this.converter = converter;
        counts = new int[termCount + 1];
    }

    void countDocuments(int[] docIds, int count, long[] buffer) {
        column.readValues(docIds, count, -1, buffer);
        for (int i = 0; i < count; i++) {
            counts[(int) buffer[i] + 1]++;
        }
    }

    SegmentResult createResult() throws IOException {
        long[] keys = new long[counts.length];
        long[] docCounts = new long[counts.length];
        int keyCount = 0;
        for (int i = 1; i < counts.length; i++) {
            keys[keyCount] = i - 1L;
            docCounts[keyCount] = counts[i];
            keyCount += Integer.signum(counts[i]);
        }
        converter.convertOrdinals(keys, keyCount);
        return new SegmentResult(
                null,
                new CompactLongs(keys, keyCount),
                new CompactLongs(docCounts, keyCount),
                new double[0],
                List.of());
    }
}
