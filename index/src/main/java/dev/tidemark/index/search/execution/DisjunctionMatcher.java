package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Documents that match any clause. The costs of the clauses ascend. */
final class DisjunctionMatcher extends CountingMatcher {
    /** Each clause is merged with the union of all cheaper ones, so more clauses are united in a bit set. */
    private static final int MAX_MERGED_CLAUSE_COUNT = IntBatches.USES_VECTORS ? 8 : 0;

    /** With a match among each so many documents, the union is computed 64 documents at a time. */
    private static final int MAX_DENSE_SPACING = 32;

    private final boolean markable;

    private DisjunctionMatcher(List<Matcher> clauses, long cost) {
        super(clauses, 1, Integer.MAX_VALUE, cost);
        boolean allMarkable = true;
        for (Matcher clause : clauses) {
            allMarkable &= clause.canMarkMatches();
        }
        markable = allMarkable;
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
        clauses.sort(Comparator.comparingLong(Matcher::getCost));
        return new DisjunctionMatcher(clauses, cost);
    }

    @Override
    double estimateSelectivity(int maxDoc) {
        double sum = 0;
        for (Matcher clause : clauses) {
            sum += clause.estimateSelectivity(maxDoc);
        }
        return Math.min(sum, super.estimateSelectivity(maxDoc));
    }

    @Override
    double estimateCandidateNanos() {
        double nanos = 0;
        for (Matcher clause : clauses) {
            nanos += clause.getCost() * clause.estimateCandidateNanos();
        }
        return nanos / Math.max(1, getCost());
    }

    /** Divides {@code maxCount} among the clauses: a quarter evenly, and the rest by their costs. */
    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        int evenShare = maxCount / 4 / clauses.size();
        if (evenShare == 0) {
            return from + maxCount;
        }
        double sharePerCost = 0.75 * maxCount / Math.max(1, getCost());
        int windowEnd = mergesClauses() ? Integer.MAX_VALUE : from + WindowBitSet.MAX_WIDTH;
        for (Matcher clause : clauses) {
            windowEnd = Math.min(
                    windowEnd, clause.findWindowEnd(from, evenShare + (int) (sharePerCost * clause.getCost())));
        }
        return Math.max(windowEnd, from + maxCount);
    }

    @Override
    boolean canMarkMatches() {
        return markable;
    }

    @Override
    void markMatches(int from, int to, long[] words) throws IOException {
        for (Matcher clause : clauses) {
            workspace.maybeCheckDeadline();
            clause.markMatches(from, to, words);
        }
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        if (!markable || !isDense(from, to, MAX_DENSE_SPACING)) {
            return readSparseMatches(from, to, docIds);
        }
        WindowBitSet union = workspace.bitSets.acquireElement();
        union.addMatches(this, from, to);
        int count = union.drainMatches(from, to, docIds);
        workspace.bitSets.releaseElement();
        return count;
    }

    private boolean mergesClauses() {
        return clauses.size() <= MAX_MERGED_CLAUSE_COUNT;
    }

    private int readSparseMatches(int from, int to, int[] docIds) throws IOException {
        if (mergesClauses()) {
            int count = workspace.unions.acquireElement().readMatches(clauses, from, to, docIds);
            workspace.unions.releaseElement();
            return count;
        }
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
