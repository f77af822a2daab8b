package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;

/** Applies a query to blocks of one segment's documents, in which a doc id may repeat. Not thread-safe. */
final class RowFilter {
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
        int distinctCount = 0;
        int previousDocId = lastDocId;
        for (int row = firstNewRow; row < count; row++) {
            matches[distinctCount] = docIds[row];
            distinctCount += docIds[row] == previousDocId ? 0 : 1;
            previousDocId = docIds[row];
        }
        if (distinctCount == 0) {
            return rowCount;
        }
        matches[filter.retainDocuments(matches, distinctCount)] = Integer.MAX_VALUE;
        int matchIndex = 0;
        // Sign bits replace the comparisons, whose results the processor cannot predict.
        for (int row = firstNewRow; row < count; row++) {
            matchIndex += (matches[matchIndex] - docIds[row]) >>> 31;
            rows[rowCount] = row;
            rowCount += (matches[matchIndex] - docIds[row] - 1) >>> 31;
        }
        lastDocId = previousDocId;
        lastMatched = matches[matchIndex] == lastDocId;
        return rowCount;
    }
}
