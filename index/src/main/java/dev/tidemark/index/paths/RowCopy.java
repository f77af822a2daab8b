package dev.tidemark.index.paths;

import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.rows.RowChanges;
import dev.tidemark.index.rows.RowKey;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.query.dsl.GeoKeys;
import java.util.Map;

/** A copy of a table's rows, and its memory. Not thread-safe. */
sealed interface RowCopy {
    /**
     * What to copy.
     *
     * @param byCell whether a grouped copy's keys are the cells of points
     * @param wordBytes the word size of each copied column, by its index in the table
     */
    record Definition(PathKey path, FieldCodec keyCodec, boolean byCell, Map<Integer, Integer> wordBytes) {
        /** The sort needs two arrays of keys. */
        private static final long TEMPORARY_BYTES_PER_ROW = 2L * Long.BYTES;

        /** Returns an upper bound of the bytes of the finished copy. */
        long computeMaxBytes(int rowCount) {
            return path.kind() == PathKey.Kind.ORDERED
                    ? OrderedCopy.computeMaxBytes(rowCount, wordBytes)
                    : GroupedCopy.computeMaxBytes(rowCount, createGroupKey(), wordBytes);
        }

        static long computeTemporaryBytes(int rowCount) {
            return TEMPORARY_BYTES_PER_ROW * rowCount;
        }

        RowCopy buildCopy(RowTable.Version rows, MemoryBudget.Allocation allocation) {
            return path.kind() == PathKey.Kind.ORDERED
                    ? new Ordered(
                            this, allocation, new OrderedCopy(rows, keyCodec.getOrderField(), wordBytes, allocation))
                    : new Grouped(this, allocation, new GroupedCopy(rows, createGroupKey(), wordBytes, allocation));
        }

        private RowKey createGroupKey() {
            long base = keyCodec.getBase();
            return byCell
                    ? new RowKey(
                            keyCodec.getField(),
                            PathVersion.CELL_BITS,
                            code -> code == 0 ? 0 : PathVersion.computeCell(GeoKeys.computeGeoKey(code + base)))
                    : new RowKey(keyCodec.getField());
        }
    }

    Definition definition();

    MemoryBudget.Allocation allocation();

    void applyChanges(RowChanges changes);

    record Grouped(Definition definition, MemoryBudget.Allocation allocation, GroupedCopy rows) implements RowCopy {
        @Override
        public void applyChanges(RowChanges changes) {
            rows.applyChanges(changes);
        }
    }

    record Ordered(Definition definition, MemoryBudget.Allocation allocation, OrderedCopy rows) implements RowCopy {
        @Override
        public void applyChanges(RowChanges changes) {
            rows.applyChanges(changes);
        }
    }
}
