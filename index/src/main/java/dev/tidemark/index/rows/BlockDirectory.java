package dev.tidemark.index.rows;

/** The blocks of an {@link OrderedCopy} at one tick, at positions that ascend by code and then by doc id. Immutable. */
public final class BlockDirectory {
    private final long[] minKeys;
    private final int[] blockNumbers;

    BlockDirectory(long[] minKeys, int[] blockNumbers) {
        this.minKeys = minKeys;
        this.blockNumbers = blockNumbers;
    }

    /** Returns at least 1. */
    public int getBlockCount() {
        return minKeys.length;
    }

    /** Returns the position of the only block that can have the row with {@code code} and {@code docId}. */
    public int findPosition(long code, int docId) {
        return findFloorPosition(minKeys, minKeys.length, SortedKeys.encodeKey(code, docId));
    }

    /** Returns the first of the block's {@link OrderedCopy#BLOCK_SIZE} slots. */
    public int getStartSlot(int position) {
        return blockNumbers[position] * OrderedCopy.BLOCK_SIZE;
    }

    /** Returns a lower bound of the codes in this block, which is an upper bound of those in the preceding ones. */
    public long getMinCode(int position) {
        return SortedKeys.decodeCode(minKeys[position]);
    }

    /** Returns the doc id below which the rows with {@link #getMinCode} are in the preceding blocks. */
    public int getMinDocId(int position) {
        return SortedKeys.decodeDocId(minKeys[position]);
    }

    static int findFloorPosition(long[] minKeys, int blockCount, long key) {
        int position = 0;
        for (int length = blockCount; length > 1; length -= length >> 1) {
            position += minKeys[position + (length >> 1)] <= key ? length >> 1 : 0;
        }
        return position;
    }
}
