package dev.tidemark.index.paths;

import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.rows.RowTable;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The packed rows of one segment at one tick, and their copies. It may be read only under a lease. Immutable. */
public final class PathVersion {
    static final int CELL_BITS = 24;

    private static final int GEO_KEY_BITS = 40;

    private final RowTable.Version rows;
    private final Map<String, Column> columns;
    private final Set<String> updatedFieldNames;
    private final Map<String, GroupedCopy.Version> groupedCopies;
    private final Map<String, OrderedCopy.Version> orderedCopies;

    PathVersion(
            RowTable.Version rows,
            Map<String, Column> columns,
            Set<String> updatedFieldNames,
            Map<String, GroupedCopy.Version> groupedCopies,
            Map<String, OrderedCopy.Version> orderedCopies) {
        this.rows = rows;
        this.columns = columns;
        this.updatedFieldNames = updatedFieldNames;
        this.groupedCopies = groupedCopies;
        this.orderedCopies = orderedCopies;
    }

    /** Returns the key, in a grouped copy, of the points with {@code geoKey}. It never falls as the signed {@code geoKey} rises. */
    public static int computeCell(long geoKey) {
        return (int) ((geoKey - Integer.MIN_VALUE) >> (GEO_KEY_BITS - CELL_BITS)) + (1 << (CELL_BITS - 1));
    }

    /** The liveness bits are those of this tick. */
    public RowTable.Version getRows() {
        return rows;
    }

    public @Nullable Column findColumn(String fieldName) {
        return columns.get(fieldName);
    }

    /** Returns null unless every document has its stored value, which makes the column valid for any state without updates of it. */
    @Nullable
    Column findUnchangedColumn(String fieldName) {
        return updatedFieldNames.contains(fieldName) ? null : columns.get(fieldName);
    }

    public @Nullable FieldCodec findCodec(String fieldName) {
        Column column = columns.get(fieldName);
        return column == null ? null : column.getCodec();
    }

    /** Its keys are a keyword's codes, or a point's cells. A field that has a copy also has a column. */
    public GroupedCopy.@Nullable Version findGroupedCopy(String fieldName) {
        return groupedCopies.get(fieldName);
    }

    /** Its directory has the keys of {@link FieldCodec#getOrderKey}. Missing values have key 0. */
    public OrderedCopy.@Nullable Version findOrderedCopy(String fieldName) {
        return orderedCopies.get(fieldName);
    }
}
