package dev.tidemark.index.rows;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The blocks of an {@link OrderedCopy}. A position is a block's rank by its keys. Not thread-safe. */
final class BlockList {
    private final long[] minKeys;
    private final int[] blockNumbers;
    private final int[] rowCounts;
    private final BitSet usedNumbers = new BitSet();
    private int blockCount;

    /** Null if a block has been inserted or removed since the last {@link #getDirectory}. */
    private @Nullable BlockDirectory directory;

    BlockList(int maxBlockCount) {
        minKeys = new long[maxBlockCount];
        blockNumbers = new int[maxBlockCount];
        rowCounts = new int[maxBlockCount];
    }

    int getBlockCount() {
        return blockCount;
    }

    int findPosition(long key) {
        return BlockDirectory.findFloorPosition(minKeys, blockCount, key);
    }

    int getStartSlot(int position) {
        return blockNumbers[position] * OrderedCopy.BLOCK_SIZE;
    }

    int getRowCount(int position) {
        return rowCounts[position];
    }

    void addRowCount(int position, int addend) {
        rowCounts[position] += addend;
    }

    /** Inserts an empty block. The {@code minKey} of position 0 is 0. */
    void insertBlock(int position, long minKey) {
        shiftBlocks(position, position + 1);
        minKeys[position] = minKey;
        blockNumbers[position] = usedNumbers.nextClearBit(0);
        rowCounts[position] = 0;
        usedNumbers.set(blockNumbers[position]);
    }

    /** Removes an empty block, whose keys pass to the preceding one. */
    void removeBlock(int position) {
        usedNumbers.clear(blockNumbers[position]);
        shiftBlocks(position + 1, position);
    }

    BlockDirectory getDirectory() {
        if (directory == null) {
            directory = new BlockDirectory(Arrays.copyOf(minKeys, blockCount), Arrays.copyOf(blockNumbers, blockCount));
        }
        return directory;
    }

    private void shiftBlocks(int source, int target) {
        System.arraycopy(minKeys, source, minKeys, target, blockCount - source);
        System.arraycopy(blockNumbers, source, blockNumbers, target, blockCount - source);
        System.arraycopy(rowCounts, source, rowCounts, target, blockCount - source);
        blockCount += target - source;
        directory = null;
    }
}
