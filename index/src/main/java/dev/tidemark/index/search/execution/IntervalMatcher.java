package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import org.jspecify.annotations.Nullable;

/** Consecutive doc ids: all documents, or a range of the field by which the segment is sorted. */
final class IntervalMatcher extends Matcher {
    private static final Matcher[] NO_CONJUNCTS = {};

    private final int start;
    private final int end;

    IntervalMatcher(Workspace workspace, int start, int end) {
        super(workspace, end - start);
        this.start = start;
        this.end = end;
    }

    @Override
    Matcher[] listConjuncts() {
        return NO_CONJUNCTS;
    }

    @Override
    double estimateSelectivity(int maxDoc) {
        return 1;
    }

    @Override
    boolean isStateless() {
        return true;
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
    public @Nullable DocRange findInterval(CachedSegment segment) {
        return start < end ? new DocRange(segment, start, end) : null;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) {
        int windowEnd = Math.max(from, start) + maxCount;
        return windowEnd >= end ? Integer.MAX_VALUE : windowEnd;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) {
        int first = Math.max(from, start);
        int count = Math.max(0, Math.min(to, end) - first);
        for (int i = 0; i < count; i++) {
            docIds[i] = first + i;
        }
        return count;
    }

    @Override
    public int retainMatches(int[] docIds, int count) {
        int firstIndex = findCeilingIndex(docIds, count, start);
        int retainedCount = findCeilingIndex(docIds, count, end) - firstIndex;
        System.arraycopy(docIds, firstIndex, docIds, 0, retainedCount);
        return retainedCount;
    }
}
