package dev.tidemark.index.rows;

import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.Map;

/**
 * A copy of a table's live rows, in blocks that are sorted by a field that may change, and then by doc id. The rows
 * inside a block are not sorted. A full block is split, and two adjacent blocks are merged as soon as they have at most
 * {@link #MAX_MERGED_ROW_COUNT} rows, which bounds the number of blocks. Not thread-safe.
 */
public final class OrderedCopy {
    public static final int BLOCK_SIZE = 512;

    private static final int MAX_MERGED_ROW_COUNT = 448;

    /** Initial row counts vary above this, so that the blocks do not all split in the same tick. */
    private static final int MIN_INITIAL_ROW_COUNT = 384;

    private static final int INITIAL_ROW_COUNT_RANGE = 96;

    /** The copy at one tick. Thread-safe. */
    public record Version(SlotTable.Version slots, BlockDirectory directory) {}

    private final PackedField keyField;
    private final SlotTable table;
    private final BlockList blocks;

    /** One bit per slot. */
    private final long[] occupancy;

    private Version version;

    /**
     * Copies {@code rows}, whose table may be changing meanwhile. It allocates 2.3 slots per row, and uses the lowest.
     *
     * @param keyField has at most 32 bits; for a wider field, pass its highest bits
     * @param wordBytes the word size of each column to copy, by its index; it includes column 0 and that of {@code keyField}
     * @param allocator returns zeroed memory
     */
    public OrderedCopy(
            RowTable.Version rows, PackedField keyField, Map<Integer, Integer> wordBytes, SegmentAllocator allocator) {
        if (!wordBytes.containsKey(keyField.columnIndex())) {
            throw new IllegalArgumentException(
                    "wordBytes must include the column of " + keyField + ", got " + wordBytes);
        }
        this.keyField = keyField;
        int maxBlockCount = computeMaxBlockCount(rows.rowCount());
        int slotCount = Math.multiplyExact(maxBlockCount, BLOCK_SIZE);
        table = new SlotTable(rows.rowCount(), slotCount, wordBytes, allocator);
        blocks = new BlockList(maxBlockCount);
        occupancy = new long[slotCount / Long.SIZE];
        try (Arena sortArena = Arena.ofConfined()) {
            SortedKeys keys = new SortedKeys(rows, new RowKey(keyField), sortArena);
            int rank = 0;
            do {
                rank += appendInitialBlock(rows, keys, rank);
            } while (rank < keys.getCount());
        }
        version = new Version(table.publishVersion(), blocks.getDirectory());
    }

    /** Returns the bytes that the constructor takes from its allocator. */
    public static long computeMaxBytes(int rowCount, Map<Integer, Integer> wordBytes) {
        return SlotTable.computeBytes(rowCount, computeMaxBlockCount(rowCount) * BLOCK_SIZE, wordBytes);
    }

    /** One block may be unpaired, and a split adds one before its neighbors are merged. */
    private static int computeMaxBlockCount(int rowCount) {
        return 2 * (rowCount / MAX_MERGED_ROW_COUNT) + 2;
    }

    public Version getVersion() {
        return version;
    }

    /** Applies the changes of one tick, and publishes its version. */
    public void applyChanges(RowChanges changes) {
        // This read only lets the cache misses overlap: a split or a merge below can change any slot.
        table.readSlots(changes);
        for (int i = 0; i < changes.docIds.length; i++) {
            applyChange(changes, i);
        }
        version = new Version(table.publishVersion(), blocks.getDirectory());
    }

    /** Returns the block's row count. */
    private int appendInitialBlock(RowTable.Version rows, SortedKeys keys, int startRank) {
        int position = blocks.getBlockCount();
        int rowCount =
                Math.min(keys.getCount() - startRank, MIN_INITIAL_ROW_COUNT + position % INITIAL_ROW_COUNT_RANGE);
        blocks.insertBlock(position, position == 0 ? 0 : keys.getKey(startRank));
        table.initializeSlots(rows, keys, startRank, rowCount, blocks.getStartSlot(position));
        for (int i = 0; i < rowCount; i++) {
            allocateSlot(position);
        }
        return rowCount;
    }

    private void applyChange(RowChanges changes, int changeIndex) {
        int docId = changes.docIds[changeIndex];
        boolean wasLive = changes.getOldCode(PackedField.LIVENESS, changeIndex) != 0;
        boolean isLive = changes.getNewCode(PackedField.LIVENESS, changeIndex) != 0;
        long oldKey = SortedKeys.encodeKey(changes.getOldCode(keyField, changeIndex), docId);
        long newKey = SortedKeys.encodeKey(changes.getNewCode(keyField, changeIndex), docId);
        if (wasLive && isLive && (oldKey == newKey || blocks.findPosition(oldKey) == blocks.findPosition(newKey))) {
            table.updateRow(table.getSlot(docId), changes, changeIndex);
            return;
        }
        if (wasLive) {
            removeRow(blocks.findPosition(oldKey), table.getSlot(docId));
        }
        if (isLive) {
            int position = blocks.findPosition(newKey);
            if (blocks.getRowCount(position) == BLOCK_SIZE) {
                splitBlock(position);
                position = blocks.findPosition(newKey);
            }
            table.insertRow(allocateSlot(position), changes, changeIndex);
        }
    }

    private void removeRow(int position, int slot) {
        table.clearSlot(slot);
        freeSlot(position, slot);
        mergeFollowingBlocks(position);
        mergeFollowingBlocks(position - 1);
    }

    private void splitBlock(int position) {
        int startSlot = blocks.getStartSlot(position);
        long[] keys = new long[BLOCK_SIZE];
        Arrays.setAll(keys, i -> table.getKey(startSlot + i, keyField));
        long[] sortedKeys = keys.clone();
        Arrays.sort(sortedKeys);
        long medianKey = sortedKeys[BLOCK_SIZE / 2];
        blocks.insertBlock(position + 1, medianKey);
        for (int i = 0; i < BLOCK_SIZE; i++) {
            if (keys[i] >= medianKey) {
                moveRow(position, startSlot + i, position + 1);
            }
        }
        mergeFollowingBlocks(position + 1);
        mergeFollowingBlocks(position - 1);
    }

    /** Moves the rows of the following blocks into the block at {@code position}, if any, while they fit. */
    private void mergeFollowingBlocks(int position) {
        while (position >= 0
                && position + 1 < blocks.getBlockCount()
                && blocks.getRowCount(position) + blocks.getRowCount(position + 1) <= MAX_MERGED_ROW_COUNT) {
            for (int slot = blocks.getStartSlot(position + 1); blocks.getRowCount(position + 1) > 0; slot++) {
                if (((occupancy[slot / Long.SIZE] >>> slot) & 1) != 0) {
                    moveRow(position + 1, slot, position);
                }
            }
            blocks.removeBlock(position + 1);
        }
    }

    private void moveRow(int sourcePosition, int sourceSlot, int targetPosition) {
        table.moveRow(sourceSlot, allocateSlot(targetPosition));
        freeSlot(sourcePosition, sourceSlot);
    }

    /** Returns the lowest vacant slot of a block that is not full. */
    private int allocateSlot(int position) {
        int word = blocks.getStartSlot(position) / Long.SIZE;
        while (occupancy[word] == -1L) {
            word++;
        }
        int bit = Long.numberOfTrailingZeros(~occupancy[word]);
        occupancy[word] |= 1L << bit;
        blocks.addRowCount(position, 1);
        return word * Long.SIZE + bit;
    }

    private void freeSlot(int position, int slot) {
        occupancy[slot / Long.SIZE] &= ~(1L << slot);
        blocks.addRowCount(position, -1);
    }
}
