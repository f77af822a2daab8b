package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.rows.SlotTable;
import java.util.function.Supplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A way to list a superset of the rows that match a {@link RowClause}. */
sealed interface RowSource {
    /** All rows, by doc id. */
    record Table() implements RowSource {}

    /**
     * Postings or Lucene's points, whose rows are read from the table.
     *
     * @param listCount the number of posting lists; 0 for points
     */
    record Index(long rowCount, int listCount, IOSupplier<@Nullable Matcher> opener) implements RowSource {
        /** Returns whether a part of the doc ids costs only its share. */
        boolean isStreamed() {
            return listCount > 0;
        }
    }

    /**
     * Slices of a copy of the rows.
     *
     * @param rowCount an upper bound of the slots in the slices
     * @param streamed whether the doc ids ascend within each slice
     * @param slices supplies pairs of a start and an end slot
     */
    record Copy(PathKey path, long rowCount, boolean streamed, SlotTable.Version slots, Supplier<int[]> slices)
            implements RowSource {}

    /** A {@link Copy} that has not been built, and only receives credit. */
    record AbsentCopy(PathKey path, long rowCount, boolean streamed) implements RowSource {}

    default AccessMethod getMethod() {
        return switch (this) {
            case Table _, AbsentCopy _ -> AccessMethod.TABLE_SCAN;
            case Index _ -> AccessMethod.INDEX_SCAN;
            case Copy copy -> copy.streamed() ? AccessMethod.GROUP_SCAN : AccessMethod.SORTED_SLICES;
        };
    }
}
