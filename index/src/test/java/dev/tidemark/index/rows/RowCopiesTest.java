package dev.tidemark.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares both kinds of copy with sorted lists, at every tick, after all later ticks have been applied. */
class RowCopiesTest {
    private static final PackedField GROUP = new PackedField(0, 61, 3);
    private static final PackedField VALUE = new PackedField(1, 0, 32);
    private static final Map<Integer, Integer> WORD_BYTES = Map.of(0, Long.BYTES, 1, Integer.BYTES);
    private static final int TICK_COUNT = 70;

    private record Row(int docId, long group, long value, boolean isLive) {}

    /** The last two move rows to one end of the order, which splits and merges the most blocks. */
    private enum UpdatePattern {
        RANDOM,
        INCREMENT,
        TO_MINIMUM,
        TO_MAXIMUM
    }

    private final List<Row> model = new ArrayList<>();

    static IntStream listSeeds() {
        return IntStream.range(0, 28);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSortedRowsAtEveryTick(int seed) throws IOException {
        Random random = new Random(seed);
        int rowCount = List.of(0, 1, 449, 513, 897, 2000, 5000).get(seed % 7);
        RowTable table = createTable(rowCount, random);
        List<RowTable.Version> tableVersions = new ArrayList<>();
        List<RowChanges> changes = new ArrayList<>();
        List<List<Row>> expectedRows = new ArrayList<>();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            tableVersions.add(table.getVersion());
            for (int i = 0; i < Math.ceilDiv(rowCount, 20); i++) {
                writeRow(table, UpdatePattern.values()[seed % 4], random);
            }
            changes.add(table.publishChanges());
            expectedRows.add(model.stream().filter(Row::isLive).toList());
        }

        // The copies are built from an old version and catch up, as after a build in the background.
        int startTick = random.nextInt(10);
        GroupedCopy grouped =
                new GroupedCopy(tableVersions.get(startTick), new RowKey(GROUP), WORD_BYTES, Arena.ofAuto());
        OrderedCopy ordered = new OrderedCopy(tableVersions.get(startTick), VALUE, WORD_BYTES, Arena.ofAuto());
        List<GroupedCopy.Version> groupedVersions = new ArrayList<>();
        List<OrderedCopy.Version> orderedVersions = new ArrayList<>();
        for (RowChanges tickChanges : changes.subList(startTick, TICK_COUNT)) {
            grouped.applyChanges(tickChanges);
            ordered.applyChanges(tickChanges);
            groupedVersions.add(grouped.getVersion());
            orderedVersions.add(ordered.getVersion());
        }
        for (int tick = startTick; tick < TICK_COUNT; tick++) {
            checkGroups(groupedVersions.get(tick - startTick), expectedRows.get(tick));
            checkOrder(orderedVersions.get(tick - startTick), expectedRows.get(tick));
        }
    }

    private RowTable createTable(int rowCount, Random random) throws IOException {
        for (int docId = 0; docId < rowCount; docId++) {
            model.add(new Row(docId, random.nextInt(8), random.nextInt(3), random.nextInt(50) > 0));
        }
        return new RowTable(
                rowCount,
                List.of(Long.BYTES, Integer.BYTES),
                (columnIndex, start, count, words) -> {
                    for (int i = 0; i < count; i++) {
                        Row row = model.get(start + i);
                        words[i] =
                                columnIndex == 0 ? GROUP.replaceCode(row.isLive() ? 1 : 0, row.group()) : row.value();
                    }
                },
                Arena.ofAuto());
    }

    private void writeRow(RowTable table, UpdatePattern pattern, Random random) {
        Row row = model.get(random.nextInt(model.size()));
        long value = switch (pattern) {
            case RANDOM -> random.nextLong(VALUE.getMaxCode() + 1);
            case INCREMENT -> row.value() + 1;
            case TO_MINIMUM -> 0;
            case TO_MAXIMUM -> VALUE.getMaxCode();
        };
        table.setCode(row.docId(), VALUE, value);
        boolean deletes = random.nextInt(15) == 0;
        if (deletes) {
            table.setCode(row.docId(), PackedField.LIVENESS, 0);
        }
        model.set(row.docId(), new Row(row.docId(), row.group(), value, row.isLive() && !deletes));
    }

    private static void checkGroups(GroupedCopy.Version copy, List<Row> expectedRows) {
        for (int group : IntStream.range(0, 8).toArray()) {
            int startSlot = copy.getStartSlot(group);
            assertThat(readLiveRows(copy.getSlots(), startSlot, copy.getStartSlot(group + 1) - startSlot))
                    .isEqualTo(expectedRows.stream()
                            .filter(row -> row.group() == group)
                            .toList());
        }
    }

    private static void checkOrder(OrderedCopy.Version copy, List<Row> expectedRows) {
        Comparator<Row> order = Comparator.comparingLong(Row::value).thenComparingInt(Row::docId);
        BlockDirectory directory = copy.directory();
        List<Row> actualRows = new ArrayList<>();
        for (int position : IntStream.range(0, directory.getBlockCount()).toArray()) {
            List<Row> block = readLiveRows(copy.slots(), directory.getStartSlot(position), OrderedCopy.BLOCK_SIZE);
            assertThat(block).allMatch(row -> directory.findPosition(row.value(), row.docId()) == position);
            assertThat(directory.findPosition(directory.getMinCode(position), directory.getMinDocId(position)))
                    .isEqualTo(position);
            actualRows.addAll(block.stream().sorted(order).toList());
        }
        assertThat(actualRows).isEqualTo(expectedRows.stream().sorted(order).toList());
    }

    private static List<Row> readLiveRows(SlotTable.Version slots, int startSlot, int count) {
        long[] docIds = new long[count];
        long[] words = new long[count];
        long[] values = new long[count];
        slots.docIds().readRange(startSlot, count, docIds);
        slots.columns().get(0).readRange(startSlot, count, words);
        slots.columns().get(1).readRange(startSlot, count, values);
        return IntStream.range(0, count)
                .filter(i -> PackedField.LIVENESS.extractCode(words[i]) != 0)
                .mapToObj(i -> new Row((int) docIds[i], GROUP.extractCode(words[i]), values[i], true))
                .toList();
    }
}
