package dev.tidemark.index.paths;

import static dev.tidemark.index.paths.UpdatedSegment.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.rows.BlockDirectory;
import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.SlotTable;
import dev.tidemark.index.rows.WordReader;
import dev.tidemark.query.dsl.GeoKeys;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Compares each path that a version has with the model of its tick. */
final class PathAssertions {
    private static final long MISSING_VALUE = 123_456_789;
    private static final int[] DOC_IDS = IntStream.range(0, ROW_COUNT).toArray();
    private static final long[] BOUNDS = {Long.MIN_VALUE, -1L << 62, -7, 500, 1L << 62, Long.MAX_VALUE};

    private PathAssertions() {}

    static void assertVersion(PathVersion version, UpdatedSegment.Tick tick) {
        WordReader firstWords = version.getRows().columns().getFirst();
        assertThat(filterDocuments(docId -> PackedField.LIVENESS.extractCode(firstWords.readValue(docId)) == 1))
                .isEqualTo(filterDocuments(tick.liveDocs()::get));
        for (String fieldName : tick.values().keySet()) {
            if (version.findColumn(fieldName) != null) {
                assertColumn(version.findColumn(fieldName), tick, fieldName);
            }
            if (version.findGroupedCopy(fieldName) != null) {
                assertGroupedCopy(version, tick, fieldName);
            }
            if (version.findOrderedCopy(fieldName) != null) {
                assertOrderedCopy(version, tick, fieldName);
            }
        }
    }

    static void assertColumn(Column column, UpdatedSegment.Tick tick, String fieldName) {
        Long[] expected = tick.values().get(fieldName);
        int[] liveDocIds = filterDocuments(tick.liveDocs()::get);
        long[] values = new long[liveDocIds.length];
        column.readValues(liveDocIds, liveDocIds.length, MISSING_VALUE, values);
        assertThat(values)
                .as(fieldName)
                .isEqualTo(Arrays.stream(liveDocIds)
                        .mapToLong(docId -> Objects.requireNonNullElse(expected[docId], MISSING_VALUE))
                        .toArray())
                .isEqualTo(Arrays.stream(liveDocIds)
                        .mapToLong(docId -> column.readValue(docId, MISSING_VALUE))
                        .toArray());
        int valueCount = column.readPresentValues(liveDocIds, liveDocIds.length, new int[ROW_COUNT], values);
        assertThat(Arrays.copyOf(values, valueCount))
                .isEqualTo(Arrays.stream(liveDocIds)
                        .filter(docId -> expected[docId] != null)
                        .mapToLong(docId -> expected[docId])
                        .toArray());
        for (int i = 1; i < BOUNDS.length; i++) {
            long lowest = BOUNDS[i - 1];
            long highest = BOUNDS[i];
            int[] docIds = liveDocIds.clone();
            assertThat(Arrays.copyOf(docIds, column.retainRange(docIds, docIds.length, lowest, highest, values)))
                    .as("%s from %d to %d", fieldName, lowest, highest)
                    .isEqualTo(Arrays.stream(liveDocIds)
                            .filter(docId ->
                                    expected[docId] != null && expected[docId] >= lowest && expected[docId] <= highest)
                            .toArray());
        }
    }

    private static void assertGroupedCopy(PathVersion version, UpdatedSegment.Tick tick, String fieldName) {
        GroupedCopy.Version copy = version.findGroupedCopy(fieldName);
        IntStream.Builder docIds = IntStream.builder();
        for (int slot = 0; slot < copy.getStartSlot(Integer.MAX_VALUE); slot++) {
            int docId = readDocId(version, copy.getSlots(), slot);
            if (docId >= 0) {
                Long value = tick.values().get(fieldName)[docId];
                int key = value == null
                        ? 0
                        : fieldName.equals("brand")
                                ? (int) (value + 1)
                                : PathVersion.computeCell(GeoKeys.computeGeoKey(value));
                docIds.add(slot >= copy.getStartSlot(key) && slot < copy.getStartSlot(key + 1) ? docId : -1);
            }
        }
        assertThat(docIds.build().sorted().toArray())
                .as("the documents in their groups of %s", fieldName)
                .isEqualTo(filterDocuments(tick.liveDocs()::get));
    }

    private static void assertOrderedCopy(PathVersion version, UpdatedSegment.Tick tick, String fieldName) {
        OrderedCopy.Version copy = version.findOrderedCopy(fieldName);
        BlockDirectory blocks = copy.directory();
        FieldCodec codec = version.findCodec(fieldName);
        IntStream.Builder docIds = IntStream.builder();
        for (int position = 0; position < blocks.getBlockCount(); position++) {
            long lowest = codec.getLowerBound(blocks.getMinCode(position));
            long highest = position + 1 == blocks.getBlockCount()
                    ? codec.getMaximum()
                    : codec.getUpperBound(blocks.getMinCode(position + 1));
            for (int i = 0; i < OrderedCopy.BLOCK_SIZE; i++) {
                int docId = readDocId(version, copy.slots(), blocks.getStartSlot(position) + i);
                if (docId >= 0) {
                    Long value = tick.values().get(fieldName)[docId];
                    long key = value == null ? 0 : codec.getOrderKey(codec.encodeValue(value));
                    boolean inBounds = value == null || (value >= lowest && value <= highest);
                    docIds.add(inBounds && blocks.findPosition(key, docId) == position ? docId : -1);
                }
            }
        }
        assertThat(docIds.build().sorted().toArray())
                .as("the documents in their blocks of %s", fieldName)
                .isEqualTo(filterDocuments(tick.liveDocs()::get));
    }

    /** Returns -1 if the slot is vacant, or if its words differ from the table's. */
    private static int readDocId(PathVersion version, SlotTable.Version slots, int slot) {
        if (PackedField.LIVENESS.extractCode(slots.columns().get(0).readValue(slot)) == 0) {
            return -1;
        }
        int docId = (int) slots.docIds().readValue(slot);
        return slots.columns().entrySet().stream()
                        .allMatch(column -> column.getValue().readValue(slot)
                                == version.getRows()
                                        .columns()
                                        .get(column.getKey())
                                        .readValue(docId))
                ? docId
                : -1;
    }

    private static int[] filterDocuments(IntPredicate predicate) {
        return Arrays.stream(DOC_IDS).filter(predicate).toArray();
    }
}
