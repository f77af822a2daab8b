package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.FieldCodec;
import dev.tidemark.index.rows.WordReader;
import dev.tidemark.index.search.execution.WordBatches;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Counts the values in each of a few ranges, which may overlap, with one vectorized pass for each. Not thread-safe. */
final class RangeCounter implements KeyCounter {
    private final Column column;
    private final int[] keys;

    /** An element is null if no document is in the range. */
    private final FieldCodec.@Nullable CodeRange[] ranges;

    private final int[] counts;

    private RangeCounter(Column column, int[] keys, FieldCodec.@Nullable CodeRange[] ranges) {
        this.column = column;
        this.keys = keys;
        this.ranges = ranges;
        counts = new int[keys.length];
    }

    /** The range with {@code keys[i]} includes {@code minima[i]} and {@code maxima[i]}. Returns null unless the codes decide each range. */
    static @Nullable RangeCounter createCounter(Column column, int[] keys, long[] minima, long[] maxima) {
        FieldCodec.@Nullable CodeRange[] ranges = new FieldCodec.CodeRange[keys.length];
        for (int i = 0; i < ranges.length; i++) {
            FieldCodec.CodeRange codes = column.getCodec().findCodeRange(minima[i], maxima[i]);
            if (codes != null && !codes.exact()) {
                return null;
            }
            ranges[i] = codes;
        }
        return new RangeCounter(column, keys, ranges);
    }

    @Override
    public void countDocuments(int[] docIds, int count, long[] buffer) {
        column.getWords().readValues(docIds, count, buffer);
        countWords(buffer, count);
    }

    @Override
    public @Nullable WordCounter findWordCounter(WordReader words) {
        return column.getWords().getSource().equals(words) ? this::countWords : null;
    }

    private void countWords(long[] words, int count) {
        for (int i = 0; i < counts.length; i++) {
            FieldCodec.CodeRange codes = ranges[i];
            if (codes != null) {
                counts[i] += WordBatches.countCodeRange(
                        words, count, column.getCodec().getField(), codes.lowest(), codes.highest());
            }
        }
    }

    @Override
    public int countKeys() {
        return keys.length;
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
