package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the ordinals of a keyword with arrays from the words of {@link DerivedFields#getTermBitsName}. Not thread-safe. */
final class TermBitsReader {
    /** More words would take more memory and time than the doc values of a typical array. */
    private static final int MAX_WORD_COUNT = 8;

    private static final long LOWEST_BIT_OF_EACH_BYTE = 0x0101010101010101L;

    /** The sum of this many bits fits a byte. */
    private static final int MAX_SUMMED_COUNT = 128;

    private final Column[] columns;

    /** For each column, the words of the last block that {@link #readBlock} has read. */
    private long[][] blockWords = new long[0][];

    private TermBitsReader(Column[] columns) {
        this.columns = columns;
    }

    /** Returns null unless the rows have all words of the field's {@code termCount} terms. It credits them. */
    static @Nullable TermBitsReader findReader(CachedSegment segment, String fieldName, long termCount)
            throws IOException {
        if (segment.isInMemory() || termCount > MAX_WORD_COUNT * DerivedFields.TERMS_PER_WORD) {
            return null;
        }
        Column[] columns = new Column[Math.ceilDiv((int) termCount, DerivedFields.TERMS_PER_WORD)];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = Workspace.getCurrent().findColumn(segment, DerivedFields.getTermBitsName(fieldName, i));
        }
        return Arrays.stream(columns).allMatch(Objects::nonNull) ? new TermBitsReader(columns) : null;
    }

    /** Implements {@link OrdinalCounter.Source}. Each addition counts eight terms, one in each byte. */
    void addCounts(int[] docIds, int count, long[] buffer, int[] counts) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].readValues(docIds, count, 0, buffer);
            int firstIndex = 1 + column * DerivedFields.TERMS_PER_WORD;
            for (int start = 0; start < count; start += MAX_SUMMED_COUNT) {
                for (int shift = 0; shift < Byte.SIZE; shift++) {
                    long sums = sumBits(buffer, start, Math.min(count, start + MAX_SUMMED_COUNT), shift);
                    for (int index = firstIndex + shift; sums != 0; index += Byte.SIZE, sums >>>= Byte.SIZE) {
                        counts[index] += (int) sums & 0xFF;
                    }
                }
            }
        }
    }

    private static long sumBits(long[] words, int start, int end, int shift) {
        long sums = 0;
        for (int i = start; i < end; i++) {
            sums += (words[i] >>> shift) & LOWEST_BIT_OF_EACH_BYTE;
        }
        return sums;
    }

    /** Precedes {@link #listOrdinals} for the first {@code count} {@code docIds}. */
    void readBlock(int[] docIds, int count) {
        if (blockWords.length == 0) {
            blockWords = new long[columns.length][RowBlock.CAPACITY];
        }
        for (int column = 0; column < columns.length; column++) {
            columns[column].readValues(docIds, count, 0, blockWords[column]);
        }
    }

    /** Writes the ascending ordinals of one {@code row} of the block, and returns their number. */
    int listOrdinals(int row, long[] ordinals) {
        int count = 0;
        for (int column = 0; column < columns.length; column++) {
            for (long bits = blockWords[column][row]; bits != 0; bits &= bits - 1) {
                ordinals[count++] = (long) column * DerivedFields.TERMS_PER_WORD + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }
}
