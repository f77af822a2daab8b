package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.ValueIndex;
import dev.tidemark.query.dsl.ColumnCondition;
import dev.tidemark.query.dsl.GeoArea;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/**
 * A condition on numbers or points. It tests a batch by reading doc values. If few documents match, a superset of them from the cached {@link ValueIndex}, or else from Lucene's points, is a further clause.
 */
final class ColumnPlan extends Plan {
    /** Testing this many documents costs about as much as a search in a cached index. */
    private static final int MIN_COST_FOR_SEARCH = 256;

    /** The same for an estimate from Lucene's points. */
    private static final int MIN_COST_FOR_POINTS = 4096;

    /** A random read of a column costs about as much as gathering this many candidates from an index. */
    private static final int CANDIDATES_PER_RANDOM_READ = 2;

    /** Gathering one candidate costs about as much as scanning this many documents of a column. */
    private static final int SCANNED_DOCUMENTS_PER_CANDIDATE = 8;

    /** The factor by which a segment may have a lower share of candidates than another. */
    private static final int ESTIMATE_MARGIN = 4;

    private final ColumnCondition condition;
    private final @Nullable Plan points;

    // The candidates of the segment that has needed them last.
    private @Nullable ValueIndex currentIndex;
    private @Nullable Matcher currentCandidates;

    /** The share of candidates in the index that was searched last. */
    private double candidateRatio;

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
        Column column = segment.findColumn(condition.fieldName());
        if (column != null && condition instanceof NumericRange(String _, long lowest, long highest)) {
            int[] interval = column.findInterval(lowest, highest, leadCost > MIN_COST_FOR_SEARCH);
            if (interval != null) {
                return interval[0] < interval[1] ? new IntervalMatcher(workspace, interval[0], interval[1]) : null;
            }
        }
        long maxCandidateCount = Math.min(
                CANDIDATES_PER_RANDOM_READ * leadCost, (range.end() - range.start()) / SCANNED_DOCUMENTS_PER_CANDIDATE);
        long estimatedCount = (long) (candidateRatio * segment.getMaxDoc());
        boolean unselective = column != null && estimatedCount > ESTIMATE_MARGIN * maxCandidateCount;
        ValueIndex index = leadCost > MIN_COST_FOR_SEARCH && !unselective
                ? segment.findValueIndex(condition.fieldName(), condition instanceof GeoArea)
                : null;
        long candidateCount = unselective ? estimatedCount : segment.getMaxDoc();
        Matcher candidates = null;
        if (index != null) {
            workspace.maybeCheckDeadline();
            int[] slices = index.findSlices(condition.listKeyRanges());
            candidateCount = 0;
            for (int i = 0; i < slices.length; i += 2) {
                candidateCount += slices[i + 1] - slices[i];
            }
            candidateRatio = (double) candidateCount / segment.getMaxDoc();
            candidates = candidateCount < maxCandidateCount ? gatherCandidates(index, slices) : null;
        } else if (points != null
                && !unselective
                && leadCost > MIN_COST_FOR_POINTS
                && (column == null || !segment.isInMemory())) {
            candidates = points.openMatcher(range, leadCost, 0);
            candidateCount = candidates == null ? -1 : candidates.getCost();
        }
        // Its cost puts the test after all postings, and orders it among other such tests.
        Matcher test = new ColumnMatcher(segment, column, Matcher.COLUMN_TEST_COST + candidateCount);
        if (candidateCount >= maxCandidateCount) {
            return ConjunctionMatcher.intersectMatchers(
                    test, new IntervalMatcher(workspace, range.start(), range.end()));
        }
        return candidates == null ? null : ConjunctionMatcher.intersectMatchers(candidates, test);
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
        private final @Nullable Column column;
        private @Nullable SortedNumericDocValues docValues;

        ColumnMatcher(CachedSegment segment, @Nullable Column column, long cost) {
            super(ColumnPlan.this.workspace, cost);
            this.segment = segment;
            this.column = column;
        }

        @Override
        public int retainMatches(int[] docIds, int count) throws IOException {
            if (column == null) {
                return retainByDocValues(docIds, count);
            }
            int retainedCount = workspace.retainRange(column, docIds, count, condition.lowest(), condition.highest());
            if (!(condition instanceof NumericRange)) {
                long[] values = workspace.longs.acquireElement();
                column.readValues(docIds, retainedCount, 0, values);
                retainedCount = condition.retainMatches(docIds, values, retainedCount);
                workspace.longs.releaseElement();
            }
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
