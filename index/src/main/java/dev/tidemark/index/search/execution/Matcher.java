package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The matches of a clause in one segment. A matcher either is a {@link Lead}, or tests the batches of another. A test
 * accepts deleted documents, unless it has a {@code min_score}. By default it leads by testing every document. Doc ids ascend within and across calls, and a
 * batch has 1 to {@link Workspace#BATCH_SIZE} of them. Not thread-safe.
 */
public abstract class Matcher implements Lead {
    /** The cost of a matcher that should only test what all others have left. */
    static final long VERIFICATION_COST = 1L << 40;

    static final long COLUMN_TEST_COST = VERIFICATION_COST / 2;
    static final long ROW_TEST_RANK = COLUMN_TEST_COST - 1;
    static final long SCORE_TEST_COST = VERIFICATION_COST + 1;

    /** Reading fewer matches costs less than opening a matcher again. */
    static final int MIN_COUNTED_MATCH_COUNT = 512;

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

    /** Estimates the time for each unit of {@link #getCost} when this matcher leads. */
    double estimateCandidateNanos() {
        return Costs.CANDIDATE_NANOS;
    }

    /** As {@link #estimateCandidateNanos()}, with the test of {@code rows}. */
    double estimateCandidateNanos(RowMatcher rows) {
        return estimateCandidateNanos();
    }

    /** Orders the matchers that test a batch. */
    long getTestRank() {
        return cost;
    }

    /** Estimates the share of the documents from {@link #getStart} to {@link #getEnd} that match. */
    double estimateSelectivity(int maxDoc) {
        return Math.min(1, (double) cost / maxDoc);
    }

    /**
     * Chooses how to lead through {@code range} until there are {@code neededMatchCount} matches, and returns the estimated
     * nanoseconds. It is optional, and precedes the first window. Later windows must lie in {@code range}.
     */
    public double planLead(DocRange range, long neededMatchCount) throws IOException {
        return Math.min(cost, range.segment().getMaxDoc())
                * estimateReadRatio(range, neededMatchCount)
                * Costs.CANDIDATE_NANOS;
    }

    public final double estimateMatchCount(DocRange range) {
        int maxDoc = range.segment().getMaxDoc();
        return estimateSelectivity(maxDoc) * estimateReadRatio(range, Long.MAX_VALUE) * maxDoc;
    }

    /** Estimates the share of the segment that has the first {@code neededMatchCount} matches of {@code range}. */
    final double estimateReadRatio(DocRange range, long neededMatchCount) {
        int maxDoc = range.segment().getMaxDoc();
        int docCount = Math.max(0, Math.min(range.end(), getEnd()) - Math.max(range.start(), getStart()));
        return Math.min(docCount, Math.max(1, neededMatchCount) / estimateSelectivity(maxDoc)) / maxDoc;
    }

    /** Returns false if the first window pays for all, so that opening the matcher again repeats that work. */
    public boolean isStreamed() {
        return true;
    }

    /** Returns whether {@link #readMatches} lists only live documents. */
    boolean omitsDeletedDocuments() {
        return false;
    }

    /** As {@link #readMatches}, without deleted documents. */
    public final int readLiveMatches(CachedSegment segment, int from, int to, int[] docIds) throws IOException {
        int count = readMatches(from, to, docIds);
        return omitsDeletedDocuments() ? count : segment.retainLiveDocuments(docIds, count);
    }

    /** Returns whether the batches that it tests may come in any order. */
    boolean isStateless() {
        return false;
    }

    /**
     * Returns whether this matcher, as the lead through a share {@code readRatio} of the segment, now lists only the live documents that
     * match {@code rows}. It does if it has their rows at hand.
     */
    boolean tryFilterRows(double readRatio, @Nullable RowMatcher rows) throws IOException {
        return false;
    }

    /** Returns this matcher as a test of the words in {@code column} of the table, if those decide it. */
    public @Nullable WordFilter findWordFilter(ColumnVersion column) {
        return null;
    }

    @Override
    public int countLiveMatches(DocRange range, long limit) throws IOException {
        UnorderedScan scan = UnorderedScan.openScan(this, range);
        return scan == null ? -1 : scan.countMatches(limit);
    }

    /** Returns a matcher of the other documents. This matcher must not be used afterwards. */
    Matcher negateMatcher() {
        return new CountingMatcher(List.of(this), 0, 0, VERIFICATION_COST - 1);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        return retainMatches(docIds, new IntervalMatcher(workspace, from, to).readMatches(from, to, docIds));
    }

    /** Returns, by ascending {@link #getTestRank}, matchers whose intersection from {@link #getStart} to {@link #getEnd} is this one. */
    Matcher[] listConjuncts() {
        return new Matcher[] {this};
    }

    /** Returns bounds of the values that the matches have in {@code fieldName}. */
    public NumericRange findRequiredRange(String fieldName) {
        for (Matcher conjunct : listConjuncts()) {
            if (conjunct instanceof RowMatcher rows) {
                return rows.findRequiredRange(fieldName);
            }
        }
        return new NumericRange(fieldName, Long.MIN_VALUE, Long.MAX_VALUE);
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
    void markMatches(int from, int to, long[] words) throws IOException {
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
        for (int i = 0; i < count; i++) {
            matches[i] = docIds[i] | (indexes[i] - 1);
        }
        return IntBatches.compactNonNegative(matches, count, indexes);
    }

    /** Returns the last index whose element is at most {@code docId}, or 0. */
    public static int findFloorIndex(int[] docIds, int count, int docId) {
        int low = 0;
        for (int length = count; length > 1; length -= length >> 1) {
            low += (length >> 1) & ~((docId - docIds[low + (length >> 1)]) >> (Integer.SIZE - 1));
        }
        return low;
    }

    /** Returns the first index whose element is at least {@code docId}, or {@code count}, which is positive. */
    static int findCeilingIndex(int[] docIds, int count, int docId) {
        int index = findFloorIndex(docIds, count, docId);
        return docIds[index] < docId ? index + 1 : index;
    }
}
