package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingArray;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Scores the documents that pass the {@link TextFilter} of the minimum score. */
final class TextScorer implements BatchScorer {
    /** Scoring fewer documents costs less than creating a filter. */
    private static final int MIN_FILTERED_COUNT = 32;

    private final Workspace workspace;
    private final SegmentText text;
    private final long[] slotGroups;

    // For each term, the list that the current batch is read from, and its indexes there.
    private final PostingArray[] lists;
    private final int[][] indexes;

    private @Nullable TextFilter filter;
    private double filterScore;

    TextScorer(SegmentText text) {
        this.text = text;
        workspace = text.workspace;
        slotGroups = text.listSlotGroups();
        lists = new PostingArray[text.terms.size()];
        indexes = new int[text.terms.size()][];
    }

    @Override
    public void computeScores(int[] docIds, int count, double minScore, float[] scores) throws IOException {
        if (minScore <= 0 || count < MIN_FILTERED_COUNT) {
            computeExactScores(docIds, count, minScore, scores);
            return;
        }
        if (filter == null || minScore != filterScore) {
            filter = new TextFilter(text, text.findAllSlots(), null, minScore);
            filterScore = minScore;
        }

        int[] candidates = workspace.ints.acquireElement();
        int[] batchIndexes = workspace.ints.acquireElement();
        float[] candidateScores = workspace.floats.acquireElement();
        System.arraycopy(docIds, 0, candidates, 0, count);
        IntBatches.fillAscending(batchIndexes, 0, count);
        int candidateCount = filter.retainCandidates(candidates, batchIndexes, count, null);
        computeExactScores(candidates, candidateCount, minScore, candidateScores);
        Arrays.fill(scores, 0, count, 0);
        for (int i = 0; i < candidateCount; i++) {
            scores[batchIndexes[i]] = candidateScores[i];
        }
        workspace.floats.releaseElement();
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
    }

    /** Omits the groups of slots that cannot reach {@code minScore}. If only fields with lists of their own remain, it reads no union. */
    private void computeExactScores(int[] docIds, int count, double minScore, float[] scores) throws IOException {
        long neededSlots = 0;
        for (long slots : slotGroups) {
            boolean competitive = text.countTerms(slots) >= text.shape.minTermCount()
                    && (minScore <= 0 || text.sumMaxScores(slots) >= minScore);
            neededSlots |= competitive ? slots : 0;
        }
        for (int i = 0; i < lists.length; i++) {
            workspace.maybeCheckDeadline();
            lists[i] = text.findShortestList(text.terms.get(i), neededSlots);
            indexes[i] = workspace.ints.acquireElement();
            if ((neededSlots & text.getSlots(text.terms.get(i))) != 0) {
                text.findIndexes(lists[i], docIds, count, indexes[i]);
            }
        }
        Arrays.fill(scores, 0, count, 0);
        for (long slots : slotGroups) {
            if ((slots & neededSlots) != 0) {
                raiseToSums(slots, count, scores);
            }
        }
        for (int i = 0; i < lists.length; i++) {
            workspace.ints.releaseElement();
        }
    }

    /** Raises {@code scores} to the sum of each term's best score in {@code slots}, where those have enough terms. */
    private void raiseToSums(long slots, int count, float[] scores) throws IOException {
        int[] termCounts = workspace.ints.acquireElement();
        int[] allImpacts = workspace.ints.acquireElement();
        float[] termScores = workspace.floats.acquireElement();
        double[] sums = workspace.doubles.acquireElement();
        Arrays.fill(sums, 0, count, 0);
        Arrays.fill(termCounts, 0, count, 0);
        for (int termIndex = 0; termIndex < lists.length; termIndex++) {
            computeTermScores(termIndex, slots, count, termScores, allImpacts);
            for (int i = 0; i < count; i++) {
                sums[i] += termScores[i];
            }
            SegmentText.addPresence(allImpacts, 0, count, termCounts, 0);
        }
        int minTermCount = text.shape.minTermCount();
        for (int i = 0; i < count; i++) {
            int mask = (minTermCount - 1 - termCounts[i]) >> (Integer.SIZE - 1);
            scores[i] = Math.max(scores[i], Float.intBitsToFloat(Float.floatToRawIntBits((float) sums[i]) & mask));
        }
        workspace.doubles.releaseElement();
        workspace.floats.releaseElement();
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
    }

    /** Writes one term's best score in {@code slots}, and the bitwise union of its impacts there. */
    private void computeTermScores(int termIndex, long slots, int count, float[] termScores, int[] allImpacts)
            throws IOException {
        SegmentText.Term term = text.terms.get(termIndex);
        int[] impacts = workspace.ints.acquireElement();
        float[] fieldScores = workspace.floats.acquireElement();
        Arrays.fill(termScores, 0, count, 0);
        Arrays.fill(allImpacts, 0, count, 0);
        for (int field = 0; field < text.shape.getFieldCount(); field++) {
            if ((slots & (1L << text.getSlot(term, field))) != 0) {
                PostingArray list = lists[termIndex];
                list.readImpacts(term.getColumn(list, field), indexes[termIndex], count, impacts);
                text.getWeight(term, field).computeScores(impacts, count, fieldScores);
                for (int i = 0; i < count; i++) {
                    termScores[i] = Math.max(termScores[i], fieldScores[i]);
                }
                for (int i = 0; i < count; i++) {
                    allImpacts[i] |= impacts[i];
                }
            }
        }
        workspace.floats.releaseElement();
        workspace.ints.releaseElement();
    }
}
