package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.PostingList;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The matches of a clause in one segment, deleted documents included unless it has a {@code min_score}. A matcher either leads, through {@link
 * #findWindowEnd} and {@link #readMatches}, or tests the batches of another. By default it leads by testing every document. Doc ids ascend within and across calls, and a
 * batch has 1 to {@link Workspace#BATCH_SIZE} of them. Not thread-safe.
 */
public abstract class Matcher {
    /** The cost of a matcher that should only test what all others have left. */
    static final long VERIFICATION_COST = 1L << 40;

    static final long COLUMN_TEST_COST = VERIFICATION_COST / 2;
    static final long SCORE_TEST_COST = VERIFICATION_COST + 1;

    final Workspace workspace;
    private final long cost;

    Matcher(Workspace workspace, long cost) {
        this.workspace = workspace;
        this.cost = cost;
    }

    /** Estimates the work of leading through the whole segment, in postings. */
    public final long getCost() {
        return cost;
    }

    /**
     * Returns the end of a window from {@code from} that has at most {@code maxCount} matches. It exceeds {@code from},
     * and may exceed the segment. {@code maxCount} is positive.
     */
    public int findWindowEnd(int from, int maxCount) throws IOException {
        return from + maxCount;
    }

    /**
     * Reads the matches from {@code from} to before {@code to}, and returns their number. The window is not empty, lies
     * in the segment, and is no wider than one from {@link #findWindowEnd} or than {@link Workspace#BATCH_SIZE}.
     */
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        return retainMatches(docIds, new IntervalMatcher(workspace, from, to).readMatches(from, to, docIds));
    }

    /** Returns, by ascending cost, matchers whose intersection from {@link #getStart} to {@link #getEnd} is this one. */
    Matcher[] listConjuncts() {
        return new Matcher[] {this};
    }

    /** Returns a doc id before which nothing matches. */
    int getStart() {
        return 0;
    }

    /** Returns a doc id from which nothing matches. */
    int getEnd() {
        return Integer.MAX_VALUE;
    }

    /** Returns the matches in {@code segment} if they are known to be consecutive. */
    public @Nullable DocRange findInterval(CachedSegment segment) {
        return null;
    }

    /** Returns whether {@link #markMatches} is implemented. */
    boolean canMarkMatches() {
        return false;
    }

    /**
     * Sets the bits of the matches from {@code from} to before {@code to}, however many they are, and possibly of other
     * documents in the first and last word. Word 0 is that of {@code from}.
     */
    void markMatches(int from, int to, long[] words) {
        throw new UnsupportedOperationException();
    }

    /** Estimates whether a window that this matcher leads has a match among each {@code docCount} documents. */
    final boolean isDense(int from, int to, int docCount) {
        return to - from <= docCount * Math.min(cost, Workspace.BATCH_SIZE);
    }

    /** Keeps the matches among the first {@code count} {@code docIds}, and returns their number. */
    public abstract int retainMatches(int[] docIds, int count) throws IOException;

    /** Adds 1 to the element of {@code matchCounts} of each match among the first {@code count} {@code docIds}. */
    void countMatches(int[] docIds, int count, int[] matchCounts) throws IOException {
        int[] matches = workspace.ints.acquireElement();
        System.arraycopy(docIds, 0, matches, 0, count);
        int matchCount = retainMatches(matches, count);
        for (int i = 0, next = 0; next < matchCount; i++) {
            int increment = 1 + ((docIds[i] - matches[next]) >> (Integer.SIZE - 1));
            matchCounts[i] += increment;
            next += increment;
        }
        workspace.ints.releaseElement();
    }

    /** Writes the matches among the first {@code count} {@code docIds}, and their indexes there; returns their number. */
    final int selectMatches(int[] docIds, int count, int[] matches, int[] indexes) throws IOException {
        Arrays.fill(indexes, 0, count, 0);
        countMatches(docIds, count, indexes);
        int matchCount = 0;
        for (int i = 0; i < count; i++) {
            int increment = indexes[i];
            matches[matchCount] = docIds[i];
            indexes[matchCount] = i;
            matchCount += increment;
        }
        return matchCount;
    }

    /** Keeps the documents whose element of {@code values} is from {@code minimum} to {@code maximum}. */
    static int retainByValue(int[] docIds, int count, int[] values, int minimum, int maximum) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += ~((values[i] - minimum) | (maximum - values[i])) >>> (Integer.SIZE - 1);
        }
        return retainedCount;
    }

    /** Returns the first index whose element is at least {@code docId}, or {@code count}, which is positive. */
    static int findCeilingIndex(int[] docIds, int count, int docId) {
        int index = PostingList.findFloorIndex(docIds, count, docId);
        return docIds[index] < docId ? index + 1 : index;
    }
}
