package dev.tidemark.index.search.execution;

import dev.tidemark.index.postings.BitmapDocIds;
import dev.tidemark.index.postings.DocIdList;
import dev.tidemark.index.postings.MappedPostings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mapped postings of a term. When it leads, it omits those that score below a minimum. */
final class TermMatcher extends Matcher {
    /** Searching a batch for one posting costs as much as this many probes of the list. */
    private static final int PROBES_PER_SEARCH = 4;

    /** Locating a smaller batch in the list costs more than it can save. */
    private static final int MIN_LOCATED_COUNT = 32;

    private final MappedPostings postings;
    private final @Nullable TermWeight weight;
    private final double minScore;

    // The last two results of findIndex and their arguments, which are usually the edges of a window.
    private int lastDocId;
    private int lastIndex;
    private int previousDocId;
    private int previousIndex;

    TermMatcher(Workspace workspace, MappedPostings postings) {
        this(workspace, postings, null, 0);
    }

    TermMatcher(Workspace workspace, MappedPostings postings, @Nullable TermWeight weight, double minScore) {
        super(workspace, postings.getDocFreq());
        this.postings = postings;
        this.weight = weight;
        this.minScore = minScore;
    }

    @Override
    double estimateCandidateNanos() {
        return weight == null ? Costs.CANDIDATE_NANOS : Costs.PRUNED_CANDIDATE_NANOS;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        if (maxCount >= postings.getDocFreq() || maxCount >= postings.getDocFreq() - findIndex(from)) {
            return Integer.MAX_VALUE;
        }
        int index = findIndex(from) + maxCount;
        int[] docIds = workspace.ints.acquireElement();
        postings.getDocIds().readDocIds(index, 1, from, docIds);
        recordIndex(docIds[0], index);
        workspace.ints.releaseElement();
        return lastDocId;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        int fromIndex = findIndex(from);
        int count = findIndex(to) - fromIndex;
        if (weight != null) {
            return readCompetitiveMatches(weight, fromIndex, fromIndex + count, from, docIds);
        }
        if (count > 0) {
            postings.getDocIds().readDocIds(fromIndex, count, from, docIds);
        }
        return count;
    }

    private int readCompetitiveMatches(TermWeight scoring, int fromIndex, int toIndex, int minDocId, int[] docIds)
            throws IOException {
        int[] impacts = workspace.ints.acquireElement();
        int[] runDocIds = workspace.ints.acquireElement();
        float[] scores = workspace.floats.acquireElement();
        int count = 0;
        for (int start = skipBlocks(scoring, fromIndex, toIndex, false); start < toIndex; ) {
            int end = skipBlocks(scoring, start, toIndex, true);
            postings.getDocIds().readDocIds(start, end - start, count == 0 ? minDocId : docIds[count - 1], runDocIds);
            System.arraycopy(runDocIds, 0, docIds, count, end - start);
            for (int index = start; index < end; index++) {
                impacts[count++] = index;
            }
            start = skipBlocks(scoring, end, toIndex, false);
        }
        postings.readImpacts(impacts, count);
        scoring.computeScores(impacts, count, scores);
        count = IntBatches.selectByScore(docIds, count, scores, minScore, docIds, impacts);
        workspace.floats.releaseElement();
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        return count;
    }

    /** Skips the blocks that are, or are not, {@code competitive}. Returns the index of the next posting, or {@code toIndex}. */
    private int skipBlocks(TermWeight scoring, int fromIndex, int toIndex, boolean competitive) throws IOException {
        int index = fromIndex;
        while (index < toIndex
                && (scoring.computeScore(postings.readMaxImpact(index / MappedPostings.BLOCK_SIZE)) >= minScore)
                        == competitive) {
            index = (index | (MappedPostings.BLOCK_SIZE - 1)) + 1;
        }
        return Math.min(index, toIndex);
    }

    @Override
    boolean isStateless() {
        return true;
    }

    @Override
    boolean canMarkMatches() {
        return weight == null;
    }

    @Override
    void markMatches(int from, int to, long[] words) throws IOException {
        DocIdList list = postings.getDocIds();
        if (list instanceof BitmapDocIds bitmap) {
            bitmap.markDocuments(from, to, words);
            return;
        }
        int[] docIds = workspace.ints.acquireElement();
        int firstWord = from >> 6;
        for (int index = findIndex(from), endIndex = findIndex(to); index < endIndex; ) {
            int count = Math.min(docIds.length, endIndex - index);
            list.readDocIds(index, count, from, docIds);
            for (int i = 0; i < count; i++) {
                words[(docIds[i] >> 6) - firstWord] |= 1L << docIds[i];
            }
            index += count;
        }
        workspace.ints.releaseElement();
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        if (postings.getDocIds() instanceof BitmapDocIds) {
            // Counting reads no directory.
            return new CountingMatcher(List.of(this), 1, 1, 0).retainMatches(docIds, count);
        }
        int[] indexes = workspace.ints.acquireElement();
        int[] batchIndexes = workspace.ints.acquireElement();
        int matchCount = trySearchBatch(docIds, count, batchIndexes, indexes);
        for (int i = 0; i < matchCount; i++) {
            docIds[i] = docIds[batchIndexes[i]];
        }
        if (matchCount < 0) {
            probeList(docIds, count, indexes);
            matchCount = IntBatches.retainAtLeast(docIds, count, indexes, 0);
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        return matchCount;
    }

    @Override
    void countMatches(int[] docIds, int count, int[] matchCounts) throws IOException {
        if (postings.getDocIds() instanceof BitmapDocIds bitmap) {
            bitmap.countMatches(docIds, count, matchCounts);
            return;
        }
        int[] indexes = workspace.ints.acquireElement();
        int[] batchIndexes = workspace.ints.acquireElement();
        int matchCount = trySearchBatch(docIds, count, batchIndexes, indexes);
        for (int i = 0; i < matchCount; i++) {
            matchCounts[batchIndexes[i]]++;
        }
        if (matchCount < 0) {
            probeList(docIds, count, indexes);
            for (int i = 0; i < count; i++) {
                matchCounts[i] += ~indexes[i] >>> (Integer.SIZE - 1);
            }
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
    }

    /** Implements {@link TermPlan.ImpactReader}. */
    int readImpacts(int[] docIds, int count, int[] batchIndexes, int[] impacts) throws IOException {
        int matchCount = findPostings(docIds, count, batchIndexes, impacts);
        postings.readImpacts(impacts, matchCount);
        return matchCount;
    }

    /** Writes the index in the batch and the index in the list of each document that has the term; returns their number. */
    int findPostings(int[] docIds, int count, int[] batchIndexes, int[] postingIndexes) throws IOException {
        int matchCount = trySearchBatch(docIds, count, batchIndexes, postingIndexes);
        if (matchCount >= 0) {
            return matchCount;
        }
        probeList(docIds, count, postingIndexes);
        return IntBatches.compactNonNegative(postingIndexes, count, batchIndexes);
    }

    private void probeList(int[] docIds, int count, int[] postingIndexes) throws IOException {
        postings.getDocIds().findIndexes(docIds, count, docIds[0], docIds[count - 1], postingIndexes);
    }

    /** As {@link #findPostings}, but returns -1 if probing the list is cheaper. */
    private int trySearchBatch(int[] docIds, int count, int[] batchIndexes, int[] postingIndexes) throws IOException {
        if (count < MIN_LOCATED_COUNT || postings.estimatePostingCount(docIds[count - 1] - docIds[0]) > count) {
            return -1;
        }
        int fromIndex = findIndex(docIds[0]);
        int postingCount = findIndex(docIds[count - 1] + 1) - fromIndex;
        if (postingCount > count / PROBES_PER_SEARCH) {
            return -1;
        }
        return postingCount == 0
                ? 0
                : searchBatch(fromIndex, postingCount, docIds, count, batchIndexes, postingIndexes);
    }

    /** The binary searches advance together, so that none waits for its previous step. */
    private int searchBatch(
            int fromIndex, int postingCount, int[] docIds, int count, int[] batchIndexes, int[] postingIndexes)
            throws IOException {
        int[] targets = postingIndexes;
        postings.getDocIds().readDocIds(fromIndex, postingCount, docIds[0], targets);
        Arrays.fill(batchIndexes, 0, postingCount, 0);
        for (int length = count; length > 1; length -= length >> 1) {
            int half = length >> 1;
            for (int i = 0; i < postingCount; i++) {
                batchIndexes[i] += half & ~((targets[i] - docIds[batchIndexes[i] + half]) >> (Integer.SIZE - 1));
            }
        }
        int matchCount = 0;
        for (int i = 0; i < postingCount; i++) {
            int increment = 1 + ((docIds[batchIndexes[i]] - targets[i]) >> (Integer.SIZE - 1));
            batchIndexes[matchCount] = batchIndexes[i];
            postingIndexes[matchCount] = fromIndex + i;
            matchCount += increment;
        }
        return matchCount;
    }

    /** Returns the number of postings before {@code docId}. */
    private int findIndex(int docId) throws IOException {
        if (docId == previousDocId) {
            return previousIndex;
        }
        if (docId != lastDocId) {
            recordIndex(docId, postings.getDocIds().countPostingsBefore(docId));
        }
        return lastIndex;
    }

    private void recordIndex(int docId, int index) {
        previousDocId = lastDocId;
        previousIndex = lastIndex;
        lastDocId = docId;
        lastIndex = index;
    }
}
