package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.rows.WordReader;
import dev.tidemark.index.search.execution.WordBatches;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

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

    @Override
    public @Nullable WordCounter findWordCounter(WordReader words) {
        return source instanceof ColumnSource(Column ordinals)
                        && ordinals.getWords().getSource().equals(words)
                ? (batch, count) ->
                        WordBatches.countCodes(batch, count, ordinals.getCodec().getField(), counts)
                : null;
    }

    /** Each code of {@code ordinals} must be one more than its ordinal. */
    record ColumnSource(Column ordinals) implements Source {
        @Override
        public void addCounts(int[] docIds, int count, long[] buffer, int[] counts) {
            ordinals.getWords().readValues(docIds, count, buffer);
            WordBatches.countCodes(buffer, count, ordinals.getCodec().getField(), counts);
        }
    }

    @Override
    public int countKeys() {
        int keyCount = 0;
        for (int i = 1; i < counts.length; i++) {
            keyCount += -counts[i] >>> (Integer.SIZE - 1);
        }
        return keyCount;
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
