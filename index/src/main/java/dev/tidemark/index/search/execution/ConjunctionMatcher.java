package dev.tidemark.index.search.execution;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Documents that match all clauses. The cheapest clause leads, and the others test its batches. */
final class ConjunctionMatcher extends Matcher {
    /**
     * If the lead has a match among each so many documents, clauses are intersected 64 documents at a time. A batch at this
     * spacing must fit in a {@link WindowBitSet}.
     */
    private static final int MAX_DENSE_SPACING = 120;

    /** By ascending cost. */
    private final Matcher[] clauses;

    // The intersection of the clauses that are intervals.
    private final int start;
    private final int end;

    private ConjunctionMatcher(Matcher[] clauses, int start, int end) {
        super(clauses[0].workspace, Math.min(clauses[0].getCost(), end - start));
        this.clauses = clauses;
        this.start = start;
        this.end = end;
    }

    /** Returns null if no document can match both. */
    static @Nullable Matcher intersectMatchers(Matcher left, Matcher right) {
        int start = Math.max(left.getStart(), right.getStart());
        int end = Math.min(left.getEnd(), right.getEnd());
        if (start >= end) {
            return null;
        }
        Matcher[] clauses = mergeByCost(left.listConjuncts(), right.listConjuncts());
        return clauses.length == 0
                ? new IntervalMatcher(left.workspace, start, end)
                : new ConjunctionMatcher(clauses, start, end);
    }

    private static Matcher[] mergeByCost(Matcher[] left, Matcher[] right) {
        if (left.length == 0 || right.length == 0) {
            return left.length == 0 ? right : left;
        }
        Matcher[] merged = new Matcher[left.length + right.length];
        for (int i = 0, leftIndex = 0, rightIndex = 0; i < merged.length; i++) {
            boolean leftFirst = rightIndex == right.length
                    || (leftIndex < left.length && left[leftIndex].getCost() <= right[rightIndex].getCost());
            merged[i] = leftFirst ? left[leftIndex++] : right[rightIndex++];
        }
        return merged;
    }

    @Override
    Matcher[] listConjuncts() {
        return clauses;
    }

    @Override
    int getStart() {
        return start;
    }

    @Override
    int getEnd() {
        return end;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        int windowEnd = from >= end ? end : clauses[0].findWindowEnd(Math.max(from, start), maxCount);
        return windowEnd >= end ? Integer.MAX_VALUE : windowEnd;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        if (from >= end || to <= start) {
            return 0;
        }
        int windowStart = Math.max(from, start);
        int windowEnd = Math.min(to, end);
        int markedCount = 0;
        while (markedCount < clauses.length && clauses[markedCount].canMarkMatches()) {
            markedCount++;
        }
        if (markedCount < 2 || !clauses[0].isDense(windowStart, windowEnd, MAX_DENSE_SPACING)) {
            return testClauses(1, docIds, clauses[0].readMatches(windowStart, windowEnd, docIds));
        }
        WindowBitSet intersection = workspace.bitSets.acquireElement();
        WindowBitSet operand = workspace.bitSets.acquireElement();
        intersection.addMatches(clauses[0], windowStart, windowEnd);
        for (int i = 1; i < markedCount; i++) {
            workspace.maybeCheckDeadline();
            intersection.retainMatches(clauses[i], windowStart, windowEnd, operand);
        }
        int count = intersection.drainMatches(windowStart, windowEnd, docIds);
        workspace.bitSets.releaseElement();
        workspace.bitSets.releaseElement();
        return testClauses(markedCount, docIds, count);
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        boolean inside = docIds[0] >= start && docIds[count - 1] < end;
        return testClauses(
                0, docIds, inside ? count : new IntervalMatcher(workspace, start, end).retainMatches(docIds, count));
    }

    private int testClauses(int firstClause, int[] docIds, int count) throws IOException {
        int retainedCount = count;
        for (int i = firstClause; i < clauses.length && retainedCount > 0; i++) {
            workspace.maybeCheckDeadline();
            retainedCount = clauses[i].retainMatches(docIds, retainedCount);
        }
        return retainedCount;
    }
}
