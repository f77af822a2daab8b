package dev.tidemark.index.rows;

import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.util.Map;

/**
 * A copy of a table's live rows, sorted by a field that never changes, and then by doc id. Rows stay in their slots, so
 * a row that was deleted when the copy was built must not become live. Not thread-safe.
 */
public final class GroupedCopy {
    private static final int MAX_KEY_BITS = 24;

    private final SlotTable table;

    /** The first slot of each code, and then the number of slots. */
    private final NativeArray groupStarts;

    private Version version;

    /** The copy at one tick. Thread-safe. */
    public static final class Version {
        private final SlotTable.Version slots;
        private final NativeArray groupStarts;

        private Version(SlotTable.Version slots, NativeArray groupStarts) {
            this.slots = slots;
            this.groupStarts = groupStarts;
        }

        public SlotTable.Version getSlots() {
            return slots;
        }

        /** Returns the first slot of the rows with {@code code}. They end at the first slot of {@code code + 1}. */
        public int getStartSlot(int code) {
            return (int) groupStarts.getValue(code);
        }
    }

    /**
     * Copies {@code rows}, whose table may be changing meanwhile.
     *
     * @param wordBytes the word size of each column to copy, by its index; it includes column 0
     * @param allocator returns zeroed memory
     */
    public GroupedCopy(
            RowTable.Version rows, PackedField keyField, Map<Integer, Integer> wordBytes, SegmentAllocator allocator) {
        if (keyField.bitCount() > MAX_KEY_BITS) {
            throw new IllegalArgumentException(
                    "the bitCount of keyField must be at most " + MAX_KEY_BITS + ", got " + keyField.bitCount());
        }
        int codeCount = 1 << keyField.bitCount();
        groupStarts = new NativeArray(codeCount + 1, Integer.BYTES, allocator);
        try (Arena sortArena = Arena.ofConfined()) {
            SortedKeys keys = new SortedKeys(rows, keyField, sortArena);
            table = new SlotTable(rows.rowCount(), keys.getCount(), wordBytes, allocator);
            table.initializeSlots(rows, keys, 0, keys.getCount(), 0);
            for (int code = 0, rank = 0; code <= codeCount; code++) {
                while (rank < keys.getCount() && SortedKeys.decodeCode(keys.getKey(rank)) < code) {
                    rank++;
                }
                groupStarts.setValue(code, rank);
            }
        }
        version = new Version(table.publishVersion(), groupStarts);
    }

    public Version getVersion() {
        return version;
    }

    /** Applies the changes of one tick, and publishes its version. */
    public void applyChanges(RowChanges changes) {
        long[] slots = table.readSlots(changes);
        for (int i = 0; i < slots.length; i++) {
            if ((changes.getOldCode(PackedField.LIVENESS, i) | changes.getNewCode(PackedField.LIVENESS, i)) != 0) {
                table.updateRow((int) slots[i], changes, i);
            }
        }
        version = new Version(table.publishVersion(), groupStarts);
    }
}
