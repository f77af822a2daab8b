package dev.tidemark.index.paths;

import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.rows.RowChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table and the copies of its rows, all at the same tick. Not thread-safe. */
record PathSet(FieldTable table, Map<PathKey, RowCopy> copies) {
    /** What a set contains, for planning. Only the definitions and the sizes of {@code copies} may be read. */
    record Inventory(
            RowLayout layout, PathVersion version, Map<PathKey, RowCopy> copies, long tableBytes, boolean outgrown) {}

    RowChanges applyChanges(ValueChanges changes) {
        RowChanges rowChanges = table.applyChanges(changes);
        copies.values().forEach(copy -> copy.applyChanges(rowChanges));
        return rowChanges;
    }

    /** Returns false if the key field has left the table, after which its old bits get no updates. */
    static boolean hasCurrentKey(RowCopy copy, @Nullable Column keyColumn) {
        return keyColumn != null
                && keyColumn
                        .getCodec()
                        .getField()
                        .equals(copy.definition().keyCodec().getField());
    }

    PathVersion createVersion() {
        Map<String, Column> columns = table.createColumns();
        Map<String, GroupedCopy.Version> groupedCopies = new HashMap<>();
        Map<String, OrderedCopy.Version> orderedCopies = new HashMap<>();
        copies.forEach((path, copy) -> {
            if (hasCurrentKey(copy, columns.get(path.fieldName()))) {
                switch (copy) {
                    case RowCopy.Grouped grouped ->
                        groupedCopies.put(path.fieldName(), grouped.rows().getVersion());
                    case RowCopy.Ordered ordered ->
                        orderedCopies.put(path.fieldName(), ordered.rows().getVersion());
                }
            }
        });
        return new PathVersion(table.getRows(), columns, table.copyUpdatedFieldNames(), groupedCopies, orderedCopies);
    }

    /** {@code version} is the last result of {@link #createVersion}. */
    Inventory createInventory(PathVersion version) {
        return new Inventory(
                table.getLayout(),
                version,
                Map.copyOf(copies),
                MemoryBudget.sumBytes(table.getAllocations()),
                table.hasOutgrownField());
    }

    List<MemoryBudget.Allocation> listAllocations() {
        return Stream.concat(
                        table.getAllocations().stream(),
                        copies.values().stream().map(RowCopy::allocation))
                .toList();
    }
}
