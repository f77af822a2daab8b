package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Documents that match any clause. */
final class DisjunctionMatcher extends CountingMatcher {
    private DisjunctionMatcher(List<Matcher> clauses, long cost) {
        super(clauses, 1, Integer.MAX_VALUE, cost);
    }

    /** Returns null if {@code matchers} is empty. */
    static @Nullable Matcher uniteMatchers(List<Matcher> matchers) {
        if (matchers.size() <= 1) {
            return matchers.isEmpty() ? null : matchers.getFirst();
        }
        List<Matcher> clauses = new ArrayList<>(2 * matchers.size());
        long cost = 0;
        for (Matcher matcher : matchers) {
            cost += matcher.getCost();
            if (matcher instanceof DisjunctionMatcher disjunction) {
                clauses.addAll(disjunction.clauses);
            } else {
                clauses.add(matcher);
            }
        }
        return new DisjunctionMatcher(clauses, cost);
    }

    /** Divides {@code maxCount} among the clauses: a quarter evenly, and the rest by their costs. */
    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        int evenShare = maxCount / 4 / clauses.size();
        if (evenShare == 0) {
            return from + maxCount;
        }
        double sharePerCost = 0.75 * maxCount / Math.max(1, getCost());
        int windowEnd = from + WindowBitSet.MAX_WIDTH;
        for (Matcher clause : clauses) {
            windowEnd = Math.min(
                    windowEnd, clause.findWindowEnd(from, evenShare + (int) (sharePerCost * clause.getCost())));
        }
        return Math.max(windowEnd, from + maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        WindowBitSet union = workspace.bitSets.acquireElement();
        for (Matcher clause : clauses) {
            workspace.maybeCheckDeadline();
            union.addDocuments(docIds, clause.readMatches(from, to, docIds), from);
        }
        int count = union.drainDocuments(from, to, docIds);
        workspace.bitSets.releaseElement();
        return count;
    }
}
