package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.FieldCodec;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.rows.BlockDirectory;
import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.rows.PackedField;
import dev.tidemark.query.dsl.ColumnCondition;
import dev.tidemark.query.dsl.GeoArea;
import dev.tidemark.query.dsl.NumericRange;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Converts a condition on numbers or points to a {@link RowClause} of one segment. */
record ColumnClauses(Workspace workspace, ColumnCondition condition, PathVersion paths, FieldCodec codec) {
    private static final int SAMPLE_COUNT = 256;

    /** Samples are read in runs of one cache line. */
    private static final int SAMPLE_RUN_LENGTH = 8;

    /** The rows that pass all {@code conditions} include every match, and if {@code exact}, nothing else. */
    record Tests(List<RowCondition> conditions, boolean exact) {}

    ColumnClauses replaceCondition(ColumnCondition other) {
        return new ColumnClauses(workspace, other, paths, codec);
    }

    /** Returns null if no document matches. */
    @Nullable
    Tests createTests() {
        long[] bounds = condition instanceof GeoArea ? new long[0] : condition.listKeyRanges();
        boolean exact = bounds.length > 0 && bounds.length <= 2 * RowCondition.MAX_RANGE_COUNT;
        bounds = exact ? bounds : new long[] {condition.lowest(), condition.highest()};
        int length = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            FieldCodec.CodeRange codes = codec.findCodeRange(bounds[i], bounds[i + 1]);
            if (codes != null) {
                bounds[length++] = codes.lowest();
                bounds[length++] = codes.highest();
                exact &= codes.exact();
            }
        }
        if (length == 0) {
            return null;
        }
        PackedField field = codec.getField();
        RowCondition ranges = new RowCondition(field, Arrays.copyOf(bounds, length), false);
        if (condition instanceof GeoArea area && field.bitCount() >= Integer.SIZE) {
            // The low half of a point is its longitude.
            RowCondition longitudes = RowCondition.createRange(
                    new PackedField(field.columnIndex(), field.shift(), Integer.SIZE),
                    area.minLongitude() - codec.getBase(),
                    area.maxLongitude() - codec.getBase());
            return new Tests(List.of(ranges, longitudes), area.circle() == null);
        }
        return new Tests(List.of(ranges), exact);
    }

    RowClause createClause(List<RowCondition> conditions, double selectivity, List<RowSource> sources) {
        return new RowClause(
                condition.fieldName(),
                conditions,
                selectivity,
                sources,
                condition instanceof NumericRange ? this : null);
    }

    /** {@code points} opens the matches in Lucene's points, if those are usable. */
    RowClause createClause(List<RowCondition> conditions, @Nullable IOSupplier<@Nullable Matcher> points) {
        PathKey path = new PathKey(
                condition instanceof GeoArea ? PathKey.Kind.GROUPED : PathKey.Kind.ORDERED, condition.fieldName());
        RowSource.Copy copy = condition instanceof GeoArea ? findCells(path) : findBlocks(path);
        int rowCount = paths.getRows().rowCount();
        if (copy != null) {
            // Vacant slots, and the parts of cells outside the area, do not match.
            return createClause(conditions, Math.min(1, 0.75 * copy.rowCount() / rowCount), List.of(copy));
        }
        double selectivity = sampleSelectivity(conditions);
        long matchCount = (long) (selectivity * rowCount);
        RowSource absentCopy = new RowSource.AbsentCopy(path, matchCount, false);
        return createClause(
                conditions,
                selectivity,
                points == null ? List.of(absentCopy) : List.of(absentCopy, new RowSource.Index(matchCount, 0, points)));
    }

    private RowSource.@Nullable Copy findCells(PathKey path) {
        GroupedCopy.Version copy = paths.findGroupedCopy(path.fieldName());
        if (copy == null) {
            return null;
        }
        long[] keys = condition.listKeyRanges();
        int[] slices = new int[keys.length];
        Arrays.setAll(slices, i -> PathVersion.computeCell(keys[i]) + i % 2);
        copy.findStartSlots(slices);
        for (int i = 1; i < slices.length; i++) {
            // Two ranges may share a cell.
            slices[i] = Math.max(slices[i - 1], slices[i]);
        }
        long rowCount = 0;
        for (int i = 0; i < slices.length; i += 2) {
            rowCount += slices[i + 1] - slices[i];
        }
        return new RowSource.Copy(path, rowCount, false, copy.getSlots(), () -> slices);
    }

    private RowSource.@Nullable Copy findBlocks(PathKey path) {
        OrderedCopy.Version copy = paths.findOrderedCopy(path.fieldName());
        if (copy == null) {
            return null;
        }
        BlockDirectory directory = copy.directory();
        long[] bounds = condition.listKeyRanges();
        int[] positions = new int[bounds.length];
        int blockCount = 0;
        for (int i = 0, end = 0; i < bounds.length; i += 2) {
            FieldCodec.CodeRange codes = codec.findCodeRange(bounds[i], bounds[i + 1]);
            if (codes != null) {
                // Two ranges may share a block.
                positions[i] = Math.max(end, directory.findPosition(codec.getOrderKey(codes.lowest()), 0));
                end = directory.findPosition(
                                codec.getOrderKey(codes.highest()),
                                paths.getRows().rowCount())
                        + 1;
                positions[i + 1] = end;
                blockCount += end - positions[i];
            }
        }
        return new RowSource.Copy(
                path,
                (long) blockCount * OrderedCopy.BLOCK_SIZE,
                false,
                copy.slots(),
                () -> listSlices(directory, positions));
    }

    /** {@code positions} has pairs of a start and an end in {@code directory}. */
    private static int[] listSlices(BlockDirectory directory, int[] positions) {
        IntArrayList slices = new IntArrayList();
        for (int i = 0; i < positions.length; i += 2) {
            for (int position = positions[i]; position < positions[i + 1]; position++) {
                slices.add(directory.getStartSlot(position), directory.getStartSlot(position) + OrderedCopy.BLOCK_SIZE);
            }
        }
        return slices.toArray();
    }

    private double sampleSelectivity(List<RowCondition> conditions) {
        int rowCount = paths.getRows().rowCount();
        int count = Math.min(SAMPLE_COUNT, rowCount);
        int[] docIds = workspace.ints.acquireElement();
        for (int i = 0; i < count; i++) {
            docIds[i] = (i - i % SAMPLE_RUN_LENGTH) * (rowCount / count) + i % SAMPLE_RUN_LENGTH;
        }
        RowFilter filter = new RowFilter(workspace, paths.getRows(), null);
        conditions.forEach(filter::addCondition);
        int matchCount = filter.retainDocuments(docIds, count);
        workspace.ints.releaseElement();
        return (matchCount + 0.25) / (count + 0.5);
    }
}
