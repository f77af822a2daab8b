package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Documents that match any clause. The first clause has the most documents. */
final class DisjunctionMatcher extends CountingMatcher {
    /** With this many times the documents of the others, the first clause has runs that are cheaper to copy. */
    private static final int MIN_RATIO_FOR_MERGE = 4;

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
        for (int i = 1; i < clauses.size(); i++) {
            if (clauses.get(i).getCost() > clauses.getFirst().getCost()) {
                Collections.swap(clauses, 0, i);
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

    private int readSparseMatches(int from, int to, int[] docIds) throws IOException {
        WindowBitSet union = workspace.bitSets.acquireElement();
        int[] firstIds = workspace.ints.acquireElement();
        int[] otherIds = workspace.ints.acquireElement();
        int firstCount = clauses.getFirst().readMatches(from, to, firstIds);
        int otherCount = 0;
        boolean several = clauses.size() > 2;
        for (int i = 1; i < clauses.size(); i++) {
            workspace.maybeCheckDeadline();
            int count = clauses.get(i).readMatches(from, to, otherIds);
            union.addDocuments(otherIds, several ? count : 0, from);
            otherCount += count;
        }
        int count;
        if (otherCount * MIN_RATIO_FOR_MERGE <= firstCount || (!several && otherCount < 8)) {
            otherCount = several ? union.drainDocuments(from, to, otherIds) : otherCount;
            count = mergeDocuments(firstIds, firstCount, otherIds, otherCount, docIds);
        } else {
            union.addDocuments(otherIds, several ? 0 : otherCount, from);
            union.addDocuments(firstIds, firstCount, from);
            count = union.drainDocuments(from, to, docIds);
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        workspace.bitSets.releaseElement();
        return count;
    }

    private static int mergeDocuments(int[] firstIds, int firstCount, int[] otherIds, int otherCount, int[] docIds) {
        int count = 0;
        int index = 0;
        for (int other = 0; other < otherCount; other++) {
            int docId = otherIds[other];
            while (index < firstCount && firstIds[index] < docId) {
                docIds[count++] = firstIds[index++];
            }
            index += index < firstCount && firstIds[index] == docId ? 1 : 0;
            docIds[count++] = docId;
        }
        System.arraycopy(firstIds, index, docIds, count, firstCount - index);
        return count + firstCount - index;
    }
}
