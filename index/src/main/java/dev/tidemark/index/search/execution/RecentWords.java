package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.WordReader;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The words of the last few batches that a filter has passed, so that the later filters, sorts and aggregations of a batch read no row
 * again. Not thread-safe.
 */
final class RecentWords {
    /** Fewer words are read from the table. */
    static final int MIN_COUNT = 16;

    /** For the query's filter on two columns, and the filter of an aggregation. */
    private static final int ENTRY_COUNT = 3;

    /** Selecting from more words for each requested one costs more than reading the table. */
    private static final int MAX_WORDS_PER_READ = 3;

    /** If so few words are omitted, the runs between them are copied whole. */
    private static final int MIN_MEAN_RUN_LENGTH = 16;

    private static final class Entry {
        final int[] docIds = new int[Workspace.BATCH_SIZE];
        final long[] words = new long[Workspace.BATCH_SIZE];

        @Nullable
        ColumnVersion column;

        int count;
    }

    /** The most recently used first. */
    private final Entry[] entries =
            Stream.generate(Entry::new).limit(ENTRY_COUNT).toArray(Entry[]::new);

    /** The first {@code count} {@code docIds} strictly ascend, and have {@code words} in {@code column} of a table. */
    void addWords(ColumnVersion column, int[] docIds, long[] words, int count) {
        Entry entry = moveToFront(ENTRY_COUNT - 1);
        entry.column = column;
        entry.count = count;
        System.arraycopy(docIds, 0, entry.docIds, 0, count);
        System.arraycopy(words, 0, entry.words, 0, count);
    }

    private Entry moveToFront(int index) {
        Entry entry = entries[index];
        for (int i = index; i > 0; i--) {
            entries[i] = entries[i - 1];
        }
        entries[0] = entry;
        return entry;
    }

    void clearWords() {
        for (Entry entry : entries) {
            entry.column = null;
        }
    }

    /** Reads {@code column} at the first {@code count} {@code docIds}. Returns false, and leaves {@code words} undefined, unless one batch has them all. */
    boolean tryReadWords(WordReader column, int[] docIds, int count, long[] words) {
        for (int i = 0; i < ENTRY_COUNT && count >= MIN_COUNT; i++) {
            Entry entry = entries[i];
            if (column.equals(entry.column)
                    && entry.docIds[0] <= docIds[0]
                    && entry.docIds[entry.count - 1] >= docIds[count - 1]
                    && tryReadEntry(entry, docIds, count, words)) {
                moveToFront(i);
                return true;
            }
        }
        return false;
    }

    private static boolean tryReadEntry(Entry entry, int[] docIds, int count, long[] words) {
        int start = Matcher.findFloorIndex(entry.docIds, entry.count, docIds[0]);
        if (start + count <= entry.count && Arrays.equals(docIds, 0, count, entry.docIds, start, start + count)) {
            System.arraycopy(entry.words, start, words, 0, count);
            return true;
        }
        int end = Matcher.findFloorIndex(entry.docIds, entry.count, docIds[count - 1]) + 1;
        if (end - start <= count || end - start > MAX_WORDS_PER_READ * count) {
            return false;
        }
        int readCount = 0;
        int index = start;
        while (end - start - count <= count / MIN_MEAN_RUN_LENGTH && index < end && readCount < count) {
            int length = Math.min(end - index, count - readCount);
            int mismatch = Arrays.mismatch(entry.docIds, index, index + length, docIds, readCount, readCount + length);
            length = mismatch < 0 ? length : mismatch;
            System.arraycopy(entry.words, index, words, readCount, length);
            readCount += length;
            index += length + 1;
        }
        for (; index < end && readCount < count; index++) {
            words[readCount] = entry.words[index];
            readCount += ((entry.docIds[index] ^ docIds[readCount]) - 1) >>> (Integer.SIZE - 1);
        }
        return readCount == count;
    }
}
