package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.paths.FieldCodec;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.ColumnCondition;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A condition on numbers or points. It is an interval of doc ids if the segment is sorted by the field, else a clause on the packed
 * rows. Without those, it tests the values of a batch, and if few documents match, Lucene's points are a further clause.
 * Arrays are tested by their {@link ArrayBounds} where those decide.
 */
final class ColumnPlan extends Plan {
    /** Testing this many documents costs about as much as a binary search in a column or in a copy. */
    private static final int MIN_COST_FOR_SEARCH = 256;

    /** The same for an estimate from Lucene's points. */
    private static final int MIN_COST_FOR_POINTS = 4096;

    /** A random read of a value costs about as much as gathering this many candidates from Lucene's points. */
    private static final int CANDIDATES_PER_RANDOM_READ = 2;

    /** Gathering one candidate costs about as much as scanning this many values. */
    private static final int SCANNED_DOCUMENTS_PER_CANDIDATE = 8;

    /** Scanning more matches than this for each candidate of another clause costs more than testing the candidates. */
    private static final int MAX_MATCHES_PER_CANDIDATE = (int) (Costs.CANDIDATE_NANOS / Costs.ROW_SCAN_NANOS);

    private final ColumnCondition condition;
    private final @Nullable Plan points;

    // The share of the matches in the largest segment that has estimated it, and that segment's size.
    private double selectivity = Double.NaN;
    private int sampledDocCount;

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
        Column column = workspace.findColumn(segment, condition.fieldName());
        if (column != null && condition instanceof NumericRange(String _, long lowest, long highest)) {
            int[] interval = column.findInterval(lowest, highest, leadCost > MIN_COST_FOR_SEARCH);
            if (interval != null) {
                return interval[0] < interval[1] ? new IntervalMatcher(workspace, interval[0], interval[1]) : null;
            }
        }
        PathVersion paths = segment.findPaths();
        // A build may have changed the layout since findColumn, so the codec must be that of these paths.
        FieldCodec codec = paths == null ? null : paths.findCodec(condition.fieldName());
        if (column != null && !column.isMonotonic() && paths != null && codec != null) {
            return createRowMatcher(new ColumnClauses(workspace, condition, paths, codec), column, range, leadCost);
        }
        ArrayBounds bounds = column == null ? ArrayBounds.findBounds(workspace, segment, condition) : null;
        NumericRange equivalentRange = bounds == null ? null : bounds.findEquivalentRange();
        return equivalentRange == null
                ? createValueMatcher(range, leadCost, column, bounds)
                : new ColumnPlan(equivalentRange, points, 0).openMatcher(range, leadCost, 0);
    }

    private @Nullable Matcher createValueMatcher(
            DocRange range, long leadCost, @Nullable Column column, @Nullable ArrayBounds bounds) throws IOException {
        CachedSegment segment = range.segment();
        long maxCandidateCount = Math.min(
                CANDIDATES_PER_RANDOM_READ * leadCost, (range.end() - range.start()) / SCANNED_DOCUMENTS_PER_CANDIDATE);
        long candidateCount = segment.getMaxDoc();
        Matcher candidates = null;
        if (points != null && column == null && leadCost > MIN_COST_FOR_POINTS) {
            candidates = points.openMatcher(range, leadCost, 0);
            candidateCount = candidates == null ? -1 : candidates.getCost();
        }
        // Its cost puts the test after all postings, and orders it among other such tests.
        Matcher test = new ColumnMatcher(segment, column, bounds, Matcher.COLUMN_TEST_COST + candidateCount);
        if (candidateCount >= maxCandidateCount) {
            candidates = new IntervalMatcher(workspace, range.start(), range.end());
            if (bounds != null) {
                candidates = new ColumnPlan(bounds.createMinimumRange(), null, 0).filterMatcher(candidates, range, 0);
                candidates = candidates == null
                        ? null
                        : new ColumnPlan(bounds.createMaximumRange(), null, 0).filterMatcher(candidates, range, 0);
            }
        }
        return candidates == null ? null : ConjunctionMatcher.intersectMatchers(candidates, test);
    }

    private @Nullable Matcher createRowMatcher(ColumnClauses clauses, Column column, DocRange range, long leadCost) {
        ColumnClauses.Tests tests = clauses.createTests();
        if (tests == null) {
            return null;
        }
        CachedSegment segment = range.segment();
        // Lucene's points would add every updated document to the candidates.
        Plan plan = segment.getState().hasUpdates(DerivedFields.getSourceName(condition.fieldName())) ? null : points;
        IOSupplier<@Nullable Matcher> pointsOpener =
                plan == null ? null : () -> plan.openMatcher(range, segment.getMaxDoc(), 0);
        boolean mayLead = leadCost > MIN_COST_FOR_SEARCH
                && !(selectivity * segment.getMaxDoc() > MAX_MATCHES_PER_CANDIDATE * (double) leadCost);
        RowClause clause = mayLead
                ? clauses.createClause(tests.conditions(), pointsOpener)
                : clauses.createClause(tests.conditions(), Double.isNaN(selectivity) ? 0.5 : selectivity, List.of());
        if (mayLead && segment.getMaxDoc() > sampledDocCount) {
            sampledDocCount = segment.getMaxDoc();
            selectivity = clause.selectivity();
        }
        Matcher rows = new RowMatcher(workspace, segment, clauses.paths().getRows(), List.of(clause));
        return tests.exact()
                ? rows
                : ConjunctionMatcher.intersectMatchers(
                        rows, new ColumnMatcher(segment, column, null, Matcher.COLUMN_TEST_COST));
    }

    private final class ColumnMatcher extends Matcher {
        private final CachedSegment segment;
        private final @Nullable Column column;
        private final @Nullable ArrayBounds bounds;
        private @Nullable SortedNumericDocValues docValues;

        ColumnMatcher(CachedSegment segment, @Nullable Column column, @Nullable ArrayBounds bounds, long cost) {
            super(ColumnPlan.this.workspace, cost);
            this.segment = segment;
            this.column = column;
            this.bounds = bounds;
        }

        @Override
        public int retainMatches(int[] docIds, int count) throws IOException {
            if (column == null) {
                return bounds == null
                        ? retainByDocValues(docIds, count)
                        : bounds.retainMatches(workspace, docIds, count, this::hasMatchingValue);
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
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                docIds[retainedCount] = docIds[i];
                retainedCount += hasMatchingValue(docIds[i]) ? 1 : 0;
            }
            return retainedCount;
        }

        private boolean hasMatchingValue(int docId) throws IOException {
            if (docValues == null) {
                docValues = DerivedFields.openNumbers(segment.getReader(), condition.fieldName());
            }
            boolean matches = false;
            for (int left = docValues.advanceExact(docId) ? docValues.docValueCount() : 0; left > 0; left--) {
                matches |= condition.containsValue(docValues.nextValue());
            }
            return matches;
        }
    }
}
