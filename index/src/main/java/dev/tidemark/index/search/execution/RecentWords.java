package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.WordReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The words that a lead has last read from a copy or beside its postings, so that the filters, sorts and aggregations of that batch do
 * not read them from the table. Not thread-safe.
 */
final class RecentWords {
    /** Fewer words are read from the table. */
    static final int MIN_COUNT = 16;

    /** Selecting from more words for each requested one costs more than reading the table. */
    private static final int MAX_WORDS_PER_READ = 6;

    /** If so few words are omitted, the runs between them are copied whole. */
    private static final int MIN_MEAN_RUN_LENGTH = 16;

    private final int[] docIds = new int[Workspace.BATCH_SIZE];
    private final long[] words = new long[Workspace.BATCH_SIZE];
    private @Nullable ColumnVersion column;
    private int count;

    /** The first {@code newCount} {@code newDocIds} strictly ascend, and have {@code newWords} in {@code newColumn} of a table. */
    void setWords(ColumnVersion newColumn, int[] newDocIds, long[] newWords, int newCount) {
        column = newColumn;
        count = newCount;
        System.arraycopy(newDocIds, 0, docIds, 0, newCount);
        System.arraycopy(newWords, 0, words, 0, newCount);
    }

    void clearWords() {
        column = null;
    }

    /** Reads {@code source} at the first {@code readCount} {@code readDocIds}. Returns false, and leaves {@code output} undefined, unless it has them all. */
    boolean tryReadWords(WordReader source, int[] readDocIds, int readCount, long[] output) {
        if (readCount < MIN_COUNT
                || !source.equals(column)
                || readDocIds[0] < docIds[0]
                || readDocIds[readCount - 1] > docIds[count - 1]) {
            return false;
        }
        int index = Matcher.findFloorIndex(docIds, count, readDocIds[0]);
        int end = Matcher.findFloorIndex(docIds, count, readDocIds[readCount - 1]) + 1;
        if (end - index < readCount || end - index > MAX_WORDS_PER_READ * readCount) {
            return false;
        }
        boolean copiesRuns = end - index - readCount <= readCount / MIN_MEAN_RUN_LENGTH;
        int outputCount = 0;
        while (copiesRuns && index < end && outputCount < readCount) {
            int length = Math.min(end - index, readCount - outputCount);
            int mismatch =
                    Arrays.mismatch(docIds, index, index + length, readDocIds, outputCount, outputCount + length);
            length = mismatch < 0 ? length : mismatch;
            System.arraycopy(words, index, output, outputCount, length);
            outputCount += length;
            index += length + 1;
        }
        for (; index < end && outputCount < readCount; index++) {
            output[outputCount] = words[index];
            outputCount += ((docIds[index] ^ readDocIds[outputCount]) - 1) >>> (Integer.SIZE - 1);
        }
        return outputCount == readCount;
    }
}
