package dev.tidemark.index.search.aggregation;

import java.io.IOException;
import org.apache.lucene.util.IORunnable;

/** Pairs of a row, which is an index into a block of documents, and a value. Rows never decrease. Not thread-safe. */
final class RowBlock {
    /** The most rows in a block of documents, and the most pairs here. The arrays of one block fit the L1 cache. */
    static final int CAPACITY = 512;

    final int[] rows = new int[CAPACITY];
    final long[] values = new long[CAPACITY];
    int count;
    private final IORunnable consumer;

    /** {@code consumer} processes the pairs at each flush. */
    RowBlock(IORunnable consumer) {
        this.consumer = consumer;
    }

    /** Extrapolates from the first {@code count} {@code docIds} of a segment with {@code maxDoc} documents. */
    static long estimateMatchCount(int[] docIds, int count, int maxDoc) {
        return (long) count * maxDoc / (docIds[count - 1] + 1);
    }

    void addValue(int row, long value) throws IOException {
        if (count == CAPACITY) {
            flushValues();
        }
        rows[count] = row;
        values[count++] = value;
    }

    void flushValues() throws IOException {
        if (count > 0) {
            consumer.run();
            count = 0;
        }
    }
}
