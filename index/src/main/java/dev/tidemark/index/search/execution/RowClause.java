package dev.tidemark.index.search.execution;

import dev.tidemark.query.dsl.NumericRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A clause on one packed field of one segment, which requires all of {@code conditions}.
 *
 * @param selectivity an estimate of the share of the rows that match
 * @param origin null unless the clause is a {@link NumericRange}
 */
record RowClause(
        String fieldName,
        List<RowCondition> conditions,
        double selectivity,
        List<RowSource> sources,
        @Nullable ColumnClauses origin) {
    RowClause(String fieldName, List<RowCondition> conditions, double selectivity, List<RowSource> sources) {
        this(fieldName, conditions, selectivity, sources, null);
    }

    @Nullable
    NumericRange findRange() {
        return origin == null ? null : (NumericRange) origin.condition();
    }

    /** Returns one clause for both, if they are overlapping ranges of one field, and an ordered copy can list their intersection. */
    @Nullable
    RowClause intersectRange(RowClause other) {
        NumericRange range = findRange();
        NumericRange otherRange = other.findRange();
        if (range == null
                || otherRange == null
                || !fieldName.equals(other.fieldName)
                || !(hasCopy() || other.hasCopy())) {
            return null;
        }
        ColumnClauses intersection = Objects.requireNonNull(origin)
                .replaceCondition(new NumericRange(
                        fieldName,
                        Math.max(range.lowest(), otherRange.lowest()),
                        Math.min(range.highest(), otherRange.highest())));
        ColumnClauses.Tests tests = intersection.createTests();
        return tests == null ? null : intersection.createClause(tests.conditions(), null);
    }

    private boolean hasCopy() {
        return !sources.isEmpty() && sources.getFirst() instanceof RowSource.Copy;
    }

    RowSource.@Nullable Index findPostings() {
        for (RowSource source : sources) {
            if (source instanceof RowSource.Index index && index.isStreamed()) {
                return index;
            }
        }
        return null;
    }
}
