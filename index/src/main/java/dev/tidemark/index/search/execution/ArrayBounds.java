package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.ColumnCondition;
import dev.tidemark.query.dsl.GeoArea;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Each document's lowest and highest number, in a segment where the field of {@code condition} has arrays. */
record ArrayBounds(ColumnCondition condition, Column minima, Column maxima) {
    /** Returns null unless the rows have both columns. It credits them. */
    static @Nullable ArrayBounds findBounds(Workspace workspace, CachedSegment segment, ColumnCondition condition)
            throws IOException {
        if (condition instanceof GeoArea || !segment.hasNumberArrays(condition.fieldName())) {
            return null;
        }
        Column minima = workspace.findColumn(segment, DerivedFields.getMinimumName(condition.fieldName()));
        Column maxima = workspace.findColumn(segment, DerivedFields.getMaximumName(condition.fieldName()));
        return minima == null || maxima == null ? null : new ArrayBounds(condition, minima, maxima);
    }

    /** Every match is in this range of the minima. */
    NumericRange createMinimumRange() {
        return new NumericRange(
                DerivedFields.getMinimumName(condition.fieldName()), Long.MIN_VALUE, condition.highest());
    }

    /** Every match is in this range of the maxima. */
    NumericRange createMaximumRange() {
        return new NumericRange(
                DerivedFields.getMaximumName(condition.fieldName()), condition.lowest(), Long.MAX_VALUE);
    }

    /** Returns a range of one column with exactly the matches of the condition, if one of its bounds excludes no value. */
    @Nullable
    NumericRange findEquivalentRange() {
        if (!(condition instanceof NumericRange)) {
            return null;
        }
        if (condition.highest() >= maxima.getCodec().getMaximum()) {
            return createMaximumRange();
        }
        return condition.lowest() <= minima.getCodec().getMinimum() ? createMinimumRange() : null;
    }

    /** Keeps the matches among the first {@code count} {@code docIds}. {@code test} decides those that their bounds do not. */
    int retainMatches(Workspace workspace, int[] docIds, int count, DocumentTest test) throws IOException {
        long[] lowest = workspace.longs.acquireElement();
        long[] highest = workspace.longs.acquireElement();
        int[] rows = workspace.ints.acquireElement();
        int presentCount = minima.readPresentValues(docIds, count, rows, lowest);
        maxima.readPresentValues(docIds, count, rows, highest);
        int retainedCount = 0;
        for (int i = 0; i < presentCount; i++) {
            int docId = docIds[rows[i]];
            boolean matches = condition.containsValue(lowest[i])
                    || condition.containsValue(highest[i])
                    || (lowest[i] < condition.highest()
                            && highest[i] > condition.lowest()
                            && lowest[i] < highest[i]
                            && test.matchesDocument(docId));
            docIds[retainedCount] = docId;
            retainedCount += matches ? 1 : 0;
        }
        workspace.ints.releaseElement();
        workspace.longs.releaseElement();
        workspace.longs.releaseElement();
        return retainedCount;
    }

    interface DocumentTest {
        boolean matchesDocument(int docId) throws IOException;
    }
}
