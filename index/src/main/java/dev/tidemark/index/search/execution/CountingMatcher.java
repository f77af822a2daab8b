package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Documents that match from {@code minCount} to {@code maxCount} of some clauses, as {@code must_not} and {@code
 * minimum_should_match} require.
 */
class CountingMatcher extends Matcher {
    final List<Matcher> clauses;
    private final int minCount;
    private final int maxCount;

    CountingMatcher(List<Matcher> clauses, int minCount, int maxCount, long cost) {
        super(clauses.getFirst().workspace, cost);
        this.clauses = clauses;
        this.minCount = minCount;
        this.maxCount = maxCount;
    }

    @Override
    final boolean isStateless() {
        return clauses.stream().allMatch(Matcher::isStateless);
    }

    @Override
    public final int retainMatches(int[] docIds, int count) throws IOException {
        int[] clauseCounts = countClauses(docIds, count);
        for (int i = 0; i < count; i++) {
            clauseCounts[i] = computeMismatchMask(clauseCounts[i]);
        }
        int retainedCount = IntBatches.retainAtLeast(docIds, count, clauseCounts, 0);
        workspace.ints.releaseElement();
        return retainedCount;
    }

    @Override
    final void countMatches(int[] docIds, int count, int[] matchCounts) throws IOException {
        int[] clauseCounts = countClauses(docIds, count);
        for (int i = 0; i < count; i++) {
            matchCounts[i] += 1 + computeMismatchMask(clauseCounts[i]);
        }
        workspace.ints.releaseElement();
    }

    /** Returns the number of matching clauses of each document, in an array that the caller releases. */
    private int[] countClauses(int[] docIds, int count) throws IOException {
        int[] clauseCounts = workspace.ints.acquireElement();
        Arrays.fill(clauseCounts, 0, count, 0);
        for (Matcher clause : clauses) {
            workspace.maybeCheckDeadline();
            clause.countMatches(docIds, count, clauseCounts);
        }
        return clauseCounts;
    }

    /** Returns 0 if a document with {@code clauseCount} matching clauses matches, and else -1. */
    private int computeMismatchMask(int clauseCount) {
        return ((clauseCount - minCount) | (maxCount - clauseCount)) >> (Integer.SIZE - 1);
    }
}
