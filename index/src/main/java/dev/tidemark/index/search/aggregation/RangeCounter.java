package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import java.io.IOException;

/** Counts the values in each of a few ranges, which may overlap, with one vectorized pass for each. Not thread-safe. */
final class RangeCounter implements KeyCounter {
    private final Column column;
    private final int[] keys;
    private final long[] minima;
    private final long[] maxima;
    private final int[] counts;

    /** {@code column} is dense. The range with {@code keys[i]} includes {@code minima[i]} and {@code maxima[i]}. */
    RangeCounter(Column column, int[] keys, long[] minima, long[] maxima) {
        this.column = column;
        this.keys = keys;
        this.minima = minima;
        this.maxima = maxima;
        counts = new int[keys.length];
    }

    /** Returns whether every document has a value, and the difference of any two fits in a long. */
    static boolean supportsColumn(Column column) {
        return column.isDense()
                && column.getCodec().getMaximum() - column.getCodec().getMinimum() >= 0;
    }

    @Override
    public void countDocuments(int[] docIds, int count, long[] buffer) {
        column.readValues(docIds, count, 0, buffer);
        for (int range = 0; range < counts.length; range++) {
            long minimum = Math.max(minima[range], column.getCodec().getMinimum());
            long maximum = Math.min(maxima[range], column.getCodec().getMaximum());
            counts[range] += minimum > maximum ? 0 : count - countValuesOutside(buffer, count, minimum, maximum);
        }
    }

    private static int countValuesOutside(long[] values, int count, long minimum, long maximum) {
        long outsideCount = 0;
        for (int i = 0; i < count; i++) {
            outsideCount += ((values[i] - minimum) | (maximum - values[i])) >>> (Long.SIZE - 1);
        }
        return (int) outsideCount;
    }

    @Override
    public void drainCounts(RowBlock output) throws IOException {
        for (int range = 0; range < counts.length; range++) {
            if (counts[range] > 0) {
                output.addValue(counts[range], keys[range]);
            }
        }
        output.flushValues();
    }
}
