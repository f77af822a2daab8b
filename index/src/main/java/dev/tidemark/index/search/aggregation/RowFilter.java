package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;

/** Applies a query to blocks of one segment's documents, in which a doc id may repeat. Not thread-safe. */
final class RowFilter {
    private static final int MAX_TABLE_SPAN = 1 << 14;
    private static final ThreadLocal<short[]> ROWS_BY_DOCUMENT =
            ThreadLocal.withInitial(() -> new short[MAX_TABLE_SPAN]);

    private final CachedSegment.BatchFilter filter;

    /** Shared by the filters of an aggregation; one longer than a block. */
    private final int[] matches;

    private int lastDocId = -1;
    private boolean lastMatched;

    RowFilter(CachedSegment.BatchFilter filter, int[] matches) {
        this.filter = filter;
        this.matches = matches;
    }

    static int[] createBuffer() {
        return new int[RowBlock.CAPACITY + 1];
    }

    /** Writes the indexes of the matching ones among the first {@code count} {@code docIds} to {@code rows}; returns their number. */
    int selectRows(int[] docIds, int count, int[] rows) throws IOException {
        int rowCount = 0;
        int firstNewRow = 0;
        // The filter has passed the last document of the previous block, and cannot test it again.
        for (; firstNewRow < count && docIds[firstNewRow] == lastDocId; firstNewRow++) {
            rows[rowCount] = firstNewRow;
            rowCount += lastMatched ? 1 : 0;
        }
        int distinctCount = copyDistinctDocuments(docIds, firstNewRow, count);
        if (distinctCount == 0) {
            return rowCount;
        }
        int matchCount = filter.retainDocuments(matches, distinctCount);
        lastDocId = docIds[count - 1];
        lastMatched = matchCount > 0 && matches[matchCount - 1] == lastDocId;
        if (distinctCount == count && lastDocId - docIds[0] < MAX_TABLE_SPAN) {
            lookUpRows(docIds, count, matchCount, rows);
            return matchCount;
        }
        matches[matchCount] = Integer.MAX_VALUE;
        // Sign bits replace the comparisons, whose results the processor cannot predict.
        for (int row = firstNewRow, matchIndex = 0; row < count; row++) {
            matchIndex += (matches[matchIndex] - docIds[row]) >>> 31;
            rows[rowCount] = row;
            rowCount += (matches[matchIndex] - docIds[row] - 1) >>> 31;
        }
        return rowCount;
    }

    /** Copies each of the doc ids from {@code start} to {@code end} once to {@link #matches}, and returns their number. */
    private int copyDistinctDocuments(int[] docIds, int start, int end) {
        int signs = 0;
        for (int row = start + 1; row < end; row++) {
            signs |= docIds[row] - docIds[row - 1] - 1;
        }
        System.arraycopy(docIds, start, matches, 0, end - start);
        if (signs >= 0) {
            return end - start;
        }
        int distinctCount = 1;
        for (int row = start + 1; row < end; row++) {
            matches[distinctCount] = docIds[row];
            distinctCount += docIds[row] == docIds[row - 1] ? 0 : 1;
        }
        return distinctCount;
    }

    /** Unlike in a merge, no step waits for the previous one. */
    private void lookUpRows(int[] docIds, int count, int matchCount, int[] rows) {
        short[] table = ROWS_BY_DOCUMENT.get();
        for (int row = 0; row < count; row++) {
            table[docIds[row] & (table.length - 1)] = (short) row;
        }
        for (int i = 0; i < matchCount; i++) {
            rows[i] = table[matches[i] & (table.length - 1)];
        }
    }
}
