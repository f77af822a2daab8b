package dev.tidemark.index.rows;

import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.util.Map;

/**
 * A copy of a table's live rows, sorted by a field that never changes, and then by doc id. Rows stay in their slots, so
 * a row that was deleted when the copy was built must not become live. Not thread-safe.
 */
public final class GroupedCopy {
    public static final int MAX_KEY_BITS = 30;

    private final SlotTable table;

    private final GroupDirectory groups;

    private Version version;

    /** The copy at one tick. Thread-safe. */
    public static final class Version {
        private final SlotTable.Version slots;
        private final GroupDirectory groups;

        private Version(SlotTable.Version slots, GroupDirectory groups) {
            this.slots = slots;
            this.groups = groups;
        }

        public SlotTable.Version getSlots() {
            return slots;
        }

        /** Returns the first slot of the rows with at least {@code key}. Those with {@code key} end at the first slot of {@code key + 1}. */
        public int getStartSlot(int key) {
            int[] keys = {key};
            findStartSlots(keys);
            return keys[0];
        }

        /** Replaces each of {@code keys} with its {@link #getStartSlot}. */
        public void findStartSlots(int[] keys) {
            groups.findStartSlots(keys);
        }
    }

    /**
     * Copies {@code rows}, whose table may be changing meanwhile.
     *
     * @param wordBytes the word size of each column to copy, by its index; it includes column 0
     * @param allocator returns zeroed memory
     */
    public GroupedCopy(
            RowTable.Version rows, RowKey rowKey, Map<Integer, Integer> wordBytes, SegmentAllocator allocator) {
        if (rowKey.bitCount() > MAX_KEY_BITS) {
            throw new IllegalArgumentException(
                    "the bitCount of rowKey must be at most " + MAX_KEY_BITS + ", got " + rowKey.bitCount());
        }
        try (Arena sortArena = Arena.ofConfined()) {
            SortedKeys keys = new SortedKeys(rows, rowKey, sortArena);
            table = new SlotTable(rows.rowCount(), keys.getCount(), wordBytes, allocator);
            table.initializeSlots(rows, keys, 0, keys.getCount(), 0);
            groups = new GroupDirectory(keys, allocator);
        }
        version = new Version(table.publishVersion(), groups);
    }

    /** Returns an upper bound of the bytes that the constructor takes from its allocator. */
    public static long computeMaxBytes(int rowCount, RowKey rowKey, Map<Integer, Integer> wordBytes) {
        return SlotTable.computeBytes(rowCount, rowCount, wordBytes)
                + Long.BYTES * Math.min(rowCount, 1L << rowKey.bitCount());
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
        version = new Version(table.publishVersion(), groups);
    }
}
