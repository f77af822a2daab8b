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
    public final int retainMatches(int[] docIds, int count) throws IOException {
        int[] matchCounts = workspace.ints.acquireElement();
        Arrays.fill(matchCounts, 0, count, 0);
        for (Matcher clause : clauses) {
            workspace.maybeCheckDeadline();
            clause.countMatches(docIds, count, matchCounts);
        }
        int retainedCount = retainByValue(docIds, count, matchCounts, minCount, maxCount);
        workspace.ints.releaseElement();
        return retainedCount;
    }
}
