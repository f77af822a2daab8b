package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingArray;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Lists the matches among the postings that pass a {@link TextFilter}. Few do, so it filters ahead of its window, and the later steps
 * get batches that are large enough for their cache misses to overlap.
 */
final class FilteredScan extends PostingScan {
    /** The postings that a window may have for each requested match. */
    private static final int LOOKAHEAD_RATIO = 8;

    private static final int MIN_BATCH_SIZE = 64;

    /** Reading one row from the table costs about as much as testing this many beside the postings. */
    private static final int MAX_POSTINGS_PER_COPIED_ROW = 16;

    /** Reading one doc id by its index costs about as much as copying this many. */
    private static final int MIN_POSTINGS_PER_GATHERED_DOCUMENT = 16;

    private final SegmentText text;
    private final SegmentText.Term term;
    private final TextFilter filter;
    private final TextFilter.@Nullable LeadImpacts impacts;
    private final short @Nullable [] normLimits;
    private final int endIndex;

    /** From {@code start} to {@code end}, the postings before {@code nextIndex} that have passed the filter and have not been read. */
    private int[] candidates = new int[0];

    private int start;
    private int end;
    private int nextIndex;

    /** Whether some of {@link #candidates} have not been tested against all of {@link #rowFilter}. */
    private boolean hasUntestedRows;

    /** {@code list} is one of {@code term}. */
    FilteredScan(
            SegmentText text,
            SegmentText.Term term,
            PostingArray list,
            TextFilter filter,
            TextFilter.@Nullable LeadImpacts impacts,
            DocRange range) {
        super(text.workspace, list);
        this.text = text;
        this.term = term;
        this.filter = filter;
        this.impacts = impacts;
        normLimits = impacts == null || !IntBatches.USES_VECTORS ? null : filter.findNormLimits(impacts);
        endIndex = list.countPostingsBefore(range.end());
    }

    @Override
    public int findWindowEnd(int from, int maxCount) {
        advanceTo(from);
        long maxIndex = Math.min(endIndex, findIndex(from) + (long) LOOKAHEAD_RATIO * maxCount);
        while (nextIndex < maxIndex && end - start < maxCount / 2 + 1) {
            filterPostings(Math.min(
                    (int) maxIndex, nextIndex + Math.clamp(2L * maxCount, MIN_BATCH_SIZE, Workspace.BATCH_SIZE)));
        }
        if (end - start > maxCount) {
            return candidates[start + maxCount];
        }
        return nextIndex >= endIndex ? Integer.MAX_VALUE : findDocId(nextIndex);
    }

    private void advanceTo(int docId) {
        start += countCandidatesBefore(docId);
        if (start == end) {
            nextIndex = Math.max(nextIndex, findIndex(docId));
        }
    }

    private int countCandidatesBefore(int docId) {
        if (start == end || candidates[end - 1] < docId) {
            return end - start;
        }
        int count = 0;
        while (candidates[start + count] < docId) {
            count++;
        }
        return count;
    }

    /** Filters one batch, up to {@code toIndex}. */
    private void filterPostings(int toIndex) {
        int[] docIds = workspace.ints.acquireElement();
        int[] indexes = workspace.ints.acquireElement();
        int count =
                filter.retainCandidates(docIds, indexes, readPostings(toIndex - nextIndex, docIds, indexes), impacts);
        if (start > 0) {
            System.arraycopy(candidates, start, candidates, 0, end - start);
            end -= start;
            start = 0;
        }
        if (end + count > candidates.length) {
            candidates = ArrayUtil.growExact(candidates, 2 * (end + count));
        }
        System.arraycopy(docIds, 0, candidates, end, count);
        end += count;
        nextIndex = toIndex;
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
    }

    /** Reads those of the next {@code count} postings that pass {@link #normLimits} and the rows beside them, and returns their number. */
    private int readPostings(int count, int[] docIds, int[] indexes) {
        long[] bits = workspace.matchBits;
        int markedCount = impacts == null || normLimits == null
                ? count
                : list.markImpacts(impacts.column(), nextIndex, count, normLimits, bits);
        long[] words = workspace.longs.acquireElement();
        RowFilter rows = rowFilter;
        if (rows != null
                && markedCount * MAX_POSTINGS_PER_COPIED_ROW >= count
                && tryReadRows(nextIndex, count, words)) {
            markedCount = rows.clearFirstColumn(words, count, markedCount == count);
            hasUntestedRows |= !rows.testsOnly(rows.getFirstColumn());
        } else {
            hasUntestedRows |= markedCount > 0;
        }
        workspace.longs.releaseElement();
        if (markedCount * MIN_POSTINGS_PER_GATHERED_DOCUMENT < count) {
            IntBatches.listSetBits(bits, count, nextIndex, indexes);
            list.readDocIds(indexes, markedCount, docIds);
            return markedCount;
        }
        list.readDocIds(nextIndex, count, docIds);
        IntBatches.fillAscending(indexes, nextIndex, count);
        if (markedCount < count) {
            IntBatches.retainMarked(docIds, count, bits);
            IntBatches.retainMarked(indexes, count, bits);
        }
        return markedCount;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) {
        advanceTo(from);
        while (list.getDocId(nextIndex) < to) {
            filterPostings(Math.min(findIndex(to), nextIndex + Workspace.BATCH_SIZE));
        }
        int count = countCandidatesBefore(to);
        System.arraycopy(candidates, start, docIds, 0, count);
        start += count;
        if (count > 0 && text.shape.minTermCount() > 1) {
            count = text.retainMatches(docIds, count, term.number());
        }
        if (hasUntestedRows && rowFilter != null) {
            count = rowFilter.retainDocuments(docIds, count);
        }
        hasUntestedRows &= start < end;
        return count;
    }
}
