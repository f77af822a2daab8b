package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import java.io.IOException;

/**
 * Counts one segment's documents by term ordinal, so that an ordinal becomes a bucket once, and not for each document. Not
 * thread-safe.
 */
final class OrdinalCounter implements KeyCounter {
    /** Replaces the first {@code count} {@code ordinals} with their keys. */
    interface OrdinalConverter {
        void convertOrdinals(long[] ordinals, int count) throws IOException;
    }

    /** Adds the first {@code count} {@code docIds} to {@code counts}, at one more than each ordinal. It overwrites {@code buffer}. */
    interface Source {
        void addCounts(int[] docIds, int count, long[] buffer, int[] counts);
    }

    private final Source source;
    private final OrdinalConverter converter;

    /** Element 0 is for documents without a value. */
    private final int[] counts;

    OrdinalCounter(Source source, int termCount, OrdinalConverter converter) {
        this.source = source;
        this.converter = converter;
        counts = new int[termCount + 1];
    }

    @Override
    public void countDocuments(int[] docIds, int count, long[] buffer) {
        source.addCounts(docIds, count, buffer, counts);
    }

    static Source createSource(Column ordinals) {
        return (docIds, count, buffer, counts) -> {
            ordinals.readValues(docIds, count, -1, buffer);
            for (int i = 0; i < count; i++) {
                counts[(int) buffer[i] + 1]++;
            }
        };
    }

    @Override
    public void drainCounts(RowBlock output) throws IOException {
        for (int start = 1; start < counts.length; start += RowBlock.CAPACITY) {
            int keyCount = 0;
            for (int i = start, end = Math.min(counts.length, start + RowBlock.CAPACITY); i < end; i++) {
                output.values[keyCount] = i - 1L;
                output.rows[keyCount] = counts[i];
                keyCount += Integer.signum(counts[i]);
            }
            converter.convertOrdinals(output.values, keyCount);
            output.count = keyCount;
            output.flushValues();
        }
    }
}
