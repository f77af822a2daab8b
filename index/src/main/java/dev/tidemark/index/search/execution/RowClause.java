package dev.tidemark.index.search.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A clause on one packed field of one segment, which requires all of {@code conditions}.
 *
 * @param selectivity an estimate of the share of the rows that match
 */
record RowClause(String fieldName, List<RowCondition> conditions, double selectivity, List<RowSource> sources) {
    RowSource.@Nullable Index findPostings() {
        for (RowSource source : sources) {
            if (source instanceof RowSource.Index index && index.isStreamed()) {
                return index;
            }
        }
        return null;
    }
}
