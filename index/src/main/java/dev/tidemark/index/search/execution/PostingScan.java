package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingArray;
import dev.tidemark.index.combined.PostingRows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Leads through one list of a {@link TextMatcher}, which does all testing itself. */
abstract sealed class PostingScan extends Matcher permits UnionScan, FilteredScan {
    final PostingArray list;

    /** Null unless the scan lists only the documents that pass it. */
    @Nullable
    RowFilter rowFilter;

    // The last two results of findIndex and their arguments, which are usually the edges of a window.
    private int lastDocId;
    private int lastIndex;
    private int previousDocId;
    private int previousIndex;

    PostingScan(Workspace workspace, PostingArray list) {
        super(workspace, list.getSize());
        this.list = list;
    }

    /** As {@link PostingArray#findIndexes}, for documents of which {@code list} lacks many. */
    static void findSparseIndexes(Workspace workspace, PostingArray list, int[] docIds, int count, int[] indexes) {
        int[] candidates = workspace.ints.acquireElement();
        int[] batchIndexes = workspace.ints.acquireElement();
        int[] candidateIndexes = workspace.ints.acquireElement();
        list.testFilter(docIds, count, candidates);
        for (int i = 0; i < count; i++) {
            candidates[i] |= docIds[i];
        }
        int candidateCount = IntBatches.compactNonNegative(candidates, count, batchIndexes);
        list.findIndexes(candidates, candidateCount, candidateIndexes, indexes);
        Arrays.fill(indexes, 0, count, list.getSize());
        for (int i = 0; i < candidateCount; i++) {
            indexes[batchIndexes[i]] = candidateIndexes[i];
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
    }

    /** Returns whether the first column of {@code filter} is now beside the postings, which saves about {@code readCount} reads of the table. */
    final boolean tryRefreshRows(RowFilter filter, double readCount) {
        PostingRows rows = list.findRows();
        return rows != null && rows.tryRefresh(filter.getFirstColumn(), (int) Math.ceil(readCount));
    }

    /** Reads the first column of {@link #rowFilter} beside {@code count} postings from {@code startIndex}; returns false if it is not there. */
    final boolean tryReadRows(int startIndex, int count, long[] words) {
        PostingRows rows = list.findRows();
        if (rows == null
                || rowFilter == null
                || !rows.tryReadWords(rowFilter.getFirstColumn(), startIndex, count, words)) {
            return false;
        }
        workspace.usedMethods.add(AccessMethod.POSTING_ROWS);
        return true;
    }

    /** Returns the number of postings before {@code docId}. */
    final int findIndex(int docId) {
        if (docId == previousDocId) {
            return previousIndex;
        }
        if (docId != lastDocId) {
            recordIndex(docId, list.countPostingsBefore(docId));
        }
        return lastIndex;
    }

    /** Returns the doc id at {@code index}, or {@link Integer#MAX_VALUE} after the list. */
    final int findDocId(long index) {
        int clampedIndex = (int) Math.min(index, list.getSize());
        recordIndex(list.getDocId(clampedIndex), clampedIndex);
        return lastDocId;
    }

    private void recordIndex(int docId, int index) {
        previousDocId = lastDocId;
        previousIndex = lastIndex;
        lastDocId = docId;
        lastIndex = index;
    }

    @Override
    public final int retainMatches(int[] docIds, int count) {
        throw new UnsupportedOperationException();
    }
}
