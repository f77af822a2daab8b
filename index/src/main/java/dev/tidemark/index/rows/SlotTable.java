package dev.tidemark.index.rows;

import dev.tidemark.core.resources.CurrentTask;
import java.lang.foreign.SegmentAllocator;
import java.util.HashMap;
import java.util.Map;

/** Some columns of a {@link RowTable}, with each row in a slot of the caller's choice. Not thread-safe. */
public final class SlotTable {
    private static final int BATCH_SIZE = 512;

    /**
     * The slots at one tick. A slot whose {@link PackedField#LIVENESS} is 0 has undefined values. Thread-safe.
     *
     * @param columns by their index in the {@link RowTable}
     */
    public record Version(ColumnVersion docIds, Map<Integer, ColumnVersion> columns) {}

    private final int[] columnIndexes;
    private final VersionedColumn[] columns;
    private final VersionedColumn docIds;

    /** Only the writer reads it, so it needs no versions. */
    private final NativeArray slotsByDocId;

    /** {@code wordBytes} has the word size of each copied column, by its index, and includes column 0. */
    SlotTable(int rowCount, int slotCount, Map<Integer, Integer> wordBytes, SegmentAllocator allocator) {
        if (!wordBytes.containsKey(0)) {
            throw new IllegalArgumentException("wordBytes must include column 0, got " + wordBytes);
        }
        columnIndexes =
                wordBytes.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
        columns = wordBytes.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> new VersionedColumn(slotCount, entry.getValue(), allocator))
                .toArray(VersionedColumn[]::new);
        docIds = new VersionedColumn(slotCount, Integer.BYTES, allocator);
        slotsByDocId = new NativeArray(rowCount, Integer.BYTES, allocator);
    }

    static long computeBytes(int rowCount, int slotCount, Map<Integer, Integer> wordBytes) {
        long slotBytes = Integer.BYTES
                + wordBytes.values().stream().mapToLong(Integer::longValue).sum();
        return slotBytes * slotCount + (long) Integer.BYTES * rowCount;
    }

    /** Copies the {@code count} rows from {@code startRank} of {@code keys} to the slots from {@code startSlot}. */
    void initializeSlots(RowTable.Version rows, SortedKeys keys, int startRank, int count, int startSlot) {
        int[] batch = new int[BATCH_SIZE];
        long[] words = new long[BATCH_SIZE];
        for (int offset = 0; offset < count; offset += BATCH_SIZE) {
            CurrentTask.yieldCpu();
            int length = Math.min(BATCH_SIZE, count - offset);
            for (int i = 0; i < length; i++) {
                batch[i] = SortedKeys.decodeDocId(keys.getKey(startRank + offset + i));
                docIds.initializeValue(startSlot + offset + i, batch[i]);
                slotsByDocId.setValue(batch[i], (long) startSlot + offset + i);
            }
            for (int column = 0; column < columns.length; column++) {
                rows.columns().get(columnIndexes[column]).readValues(batch, length, words);
                for (int i = 0; i < length; i++) {
                    columns[column].initializeValue(startSlot + offset + i, words[i]);
                }
            }
        }
    }

    /** Returns the slot of each document of {@code changes}, which is undefined for one that has none. */
    long[] readSlots(RowChanges changes) {
        long[] slots = new long[changes.docIds.length];
        slotsByDocId.readValues(changes.docIds, slots.length, slots);
        return slots;
    }

    int getSlot(int docId) {
        return (int) slotsByDocId.getValue(docId);
    }

    /** Returns the {@link SortedKeys} key of the row in {@code slot}. The column of {@code field} must be a copied one. */
    long getKey(int slot, PackedField field) {
        int column = 0;
        while (columnIndexes[column] != field.columnIndex()) {
            column++;
        }
        return SortedKeys.encodeKey(field.extractCode(columns[column].getValue(slot)), (int) docIds.getValue(slot));
    }

    /** Writes only the words that have changed, so that the readers of the other columns have nothing to restore. */
    void updateRow(int slot, RowChanges changes, int changeIndex) {
        for (int column = 0; column < columns.length; column++) {
            long word = changes.newWords[columnIndexes[column]][changeIndex];
            if (word != changes.oldWords[columnIndexes[column]][changeIndex]) {
                columns[column].setValue(slot, word);
            }
        }
    }

    void insertRow(int slot, RowChanges changes, int changeIndex) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].setValue(slot, changes.newWords[columnIndexes[column]][changeIndex]);
        }
        assignSlot(slot, changes.docIds[changeIndex]);
    }

    void moveRow(int sourceSlot, int targetSlot) {
        for (VersionedColumn column : columns) {
            column.setValue(targetSlot, column.getValue(sourceSlot));
        }
        assignSlot(targetSlot, (int) docIds.getValue(sourceSlot));
        clearSlot(sourceSlot);
    }

    void clearSlot(int slot) {
        columns[0].setValue(slot, 0);
    }

    Version publishVersion() {
        Map<Integer, ColumnVersion> versions = new HashMap<>();
        for (int column = 0; column < columns.length; column++) {
            versions.put(columnIndexes[column], columns[column].publishVersion());
        }
        return new Version(docIds.publishVersion(), Map.copyOf(versions));
    }

    private void assignSlot(int slot, int docId) {
        docIds.setValue(slot, docId);
        slotsByDocId.setValue(docId, slot);
    }
}
