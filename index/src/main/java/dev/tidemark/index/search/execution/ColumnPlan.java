package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.HeapColumn;
import dev.tidemark.index.search.cache.ValueIndex;
import dev.tidemark.index.search.query.ColumnCondition;
import dev.tidemark.index.search.query.GeoArea;
import dev.tidemark.index.search.query.NumericRange;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/**
 * A condition on numbers or points. It tests a batch by reading doc values. To lead, it takes candidates from the cached
 * {@link ValueIndex} or else from Lucene's points, or it scans the column if most documents match.
 */
final class ColumnPlan extends Plan {
    /** Testing this many documents costs about as much as a search in a cached index. */
    private static final int MIN_COST_FOR_SEARCH = 128;

    /** The same for an estimate from Lucene's points. */
    private static final int MIN_COST_FOR_POINTS = 4096;

    /** A candidate from an index must be sorted, which a posting need not. */
    private static final int COST_PER_CANDIDATE = 3;

    private final ColumnCondition condition;
    private final @Nullable Plan points;

    // The candidates of the segment that has needed them last.
    private @Nullable ValueIndex currentIndex;
    private @Nullable Matcher currentCandidates;

    /** {@code points} has the same matches, and is null if the field is not indexed. */
    ColumnPlan(ColumnCondition condition, @Nullable Plan points, float score) {
        super(score);
        this.condition = condition;
        this.points = points;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.COLUMN;
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        CachedSegment segment = range.segment();
        HeapColumn column = segment.findColumn(condition.fieldName());
        if (column != null && condition instanceof NumericRange(String _, long lowest, long highest)) {
            int[] interval = column.findInterval(lowest, highest, leadCost > MIN_COST_FOR_SEARCH / 4);
            if (interval != null) {
                return interval[0] < interval[1] ? new IntervalMatcher(workspace, interval[0], interval[1]) : null;
            }
        }
        ValueIndex index = leadCost > MIN_COST_FOR_SEARCH
                ? segment.findValueIndex(condition.fieldName(), condition instanceof GeoArea)
                : null;
        if (index != null) {
            workspace.maybeCheckDeadline();
            int[] slices = index.findSlices(condition.listKeyRanges());
            long cost = 0;
            for (int i = 0; i < slices.length; i += 2) {
                cost += (long) COST_PER_CANDIDATE * (slices[i + 1] - slices[i]);
            }
            boolean selective = cost < leadCost && cost < segment.getMaxDoc() / 4;
            return new ColumnMatcher(segment, column, cost, selective ? () -> gatherCandidates(index, slices) : null);
        }
        if (points != null && leadCost > MIN_COST_FOR_POINTS) {
            Matcher candidates = points.openMatcher(range, leadCost, 0);
            return candidates == null
                    ? null
                    : new ColumnMatcher(
                            segment,
                            column,
                            candidates.getCost(),
                            candidates.getCost() < leadCost ? () -> candidates : null);
        }
        return new ColumnMatcher(segment, column, segment.getMaxDoc(), null);
    }

    private Matcher gatherCandidates(ValueIndex index, int[] slices) {
        if (currentCandidates == null || !index.equals(currentIndex)) {
            workspace.checkDeadline();
            DocSetMatcher.Builder builder = new DocSetMatcher.Builder(workspace, index.getMaxDoc());
            for (int i = 0; i < slices.length; i += 2) {
                builder.addDocuments(index.getDocIds(), slices[i], slices[i + 1]);
            }
            currentIndex = index;
            currentCandidates =
                    Objects.requireNonNullElse(builder.buildMatcher(), new IntervalMatcher(workspace, 0, 0));
        }
        return currentCandidates;
    }

    private final class ColumnMatcher extends Matcher {
        private final CachedSegment segment;
        private final @Nullable HeapColumn column;
        private final @Nullable Supplier<Matcher> candidateSource;
        private @Nullable SortedNumericDocValues docValues;

        /** Without a {@code candidateSource} it should not lead, and {@code cost} only orders it among the other tests. */
        ColumnMatcher(
                CachedSegment segment,
                @Nullable HeapColumn column,
                long cost,
                @Nullable Supplier<Matcher> candidateSource) {
            super(ColumnPlan.this.workspace, cost + (candidateSource == null ? segment.getMaxDoc() : 0));
            this.segment = segment;
            this.column = column;
            this.candidateSource = candidateSource;
        }

        @Override
        public int findWindowEnd(int from, int maxCount) throws IOException {
            return candidateSource == null
                    ? super.findWindowEnd(from, maxCount)
                    : candidateSource.get().findWindowEnd(from, maxCount);
        }

        @Override
        public int readMatches(int from, int to, int[] docIds) throws IOException {
            return candidateSource == null
                    ? super.readMatches(from, to, docIds)
                    : retainMatches(docIds, candidateSource.get().readMatches(from, to, docIds));
        }

        @Override
        public int retainMatches(int[] docIds, int count) throws IOException {
            if (column == null) {
                return retainByDocValues(docIds, count);
            }
            if (condition instanceof NumericRange range) {
                return column.retainRange(docIds, count, range.lowest(), range.highest());
            }
            int presentCount = column.retainRange(docIds, count, Long.MIN_VALUE, Long.MAX_VALUE);
            long[] values = workspace.longs.acquireElement();
            column.readValues(docIds, presentCount, 0, values);
            int retainedCount = condition.retainMatches(docIds, values, presentCount);
            workspace.longs.releaseElement();
            return retainedCount;
        }

        private int retainByDocValues(int[] docIds, int count) throws IOException {
            if (docValues == null) {
                docValues = DocValues.getSortedNumeric(segment.getReader(), condition.fieldName());
            }
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                boolean matches = false;
                for (int left = docValues.advanceExact(docIds[i]) ? docValues.docValueCount() : 0; left > 0; left--) {
                    matches |= condition.containsValue(docValues.nextValue());
                }
                docIds[retainedCount] = docIds[i];
                retainedCount += matches ? 1 : 0;
            }
            return retainedCount;
        }
    }
}
