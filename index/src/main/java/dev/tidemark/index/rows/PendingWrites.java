package dev.tidemark.index.rows;

import java.util.Arrays;

/** The last value that one tick has written to each index. A position is an index's rank in order of insertion. Not thread-safe. */
final class PendingWrites {
    private static final int INITIAL_CAPACITY = 16;
    private static final int SLOTS_PER_ENTRY = 4;

    private int[] indexes = new int[INITIAL_CAPACITY];
    private long[] values = new long[INITIAL_CAPACITY];

    /** A hash table with linear probing, of positions plus 1. */
    private int[] slots = new int[SLOTS_PER_ENTRY * INITIAL_CAPACITY];

    private int count;

    int getCount() {
        return count;
    }

    /** Returns -1 if {@code index} has not been written. */
    int findPosition(int index) {
        return slots[findSlot(index)] - 1;
    }

    long getValue(int position) {
        return values[position];
    }

    void putValue(int index, long value) {
        if (count == indexes.length) {
            setCapacity(2 * count);
        }
        int slot = findSlot(index);
        if (slots[slot] == 0) {
            indexes[count] = index;
            slots[slot] = ++count;
        }
        values[slots[slot] - 1] = value;
    }

    /** Moves all writes into two arrays of length {@link #getCount}, by ascending index. */
    void drainSorted(int[] sortedIndexes, long[] sortedValues) {
        for (int position = 0; position < count; position++) {
            sortedValues[position] = ((long) indexes[position] << Integer.SIZE) | position;
        }
        Arrays.sort(sortedValues);
        for (int i = 0; i < count; i++) {
            sortedIndexes[i] = (int) (sortedValues[i] >>> Integer.SIZE);
            sortedValues[i] = values[(int) sortedValues[i]];
        }
        boolean oversized = count < indexes.length / 8 && indexes.length > INITIAL_CAPACITY;
        count = 0;
        if (oversized) {
            setCapacity(indexes.length / 2);
        } else {
            Arrays.fill(slots, 0);
        }
    }

    private void setCapacity(int capacity) {
        indexes = Arrays.copyOf(indexes, capacity);
        values = Arrays.copyOf(values, capacity);
        slots = new int[SLOTS_PER_ENTRY * capacity];
        for (int position = 0; position < count; position++) {
            slots[findSlot(indexes[position])] = position + 1;
        }
    }

    private int findSlot(int index) {
        int mask = slots.length - 1;
        int slot = (index * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
        while (slots[slot] != 0 && indexes[slots[slot] - 1] != index) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
