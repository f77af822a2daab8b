package dev.tidemark.index.rows;

import java.util.Arrays;

/** The values that some indexes of a column had before they were overwritten. Immutable. */
final class UndoSet {
    /** The filter has between half as many bits per entry and this many. */
    private static final int MAX_FILTER_BITS_PER_ENTRY = 64;

    /** A binary search of a batch for one entry costs as much as testing this many indexes against the filter. */
    private static final int FILTER_TESTS_PER_SEARCH = 32;

    private final int[] indexes;
    private final long[] oldValues;

    /** Bit {@code index >>> filterShift} is set for each of {@code indexes}. Its length is a power of 2, and its last word is 0. */
    private final long[] filter;

    private final int filterShift;

    /** For each word of {@code filter}, the number of entries in the preceding words; and then the total. */
    private final int[] wordStarts;

    /** {@code indexes} is not empty and strictly ascending. The caller must not modify either array afterwards. */
    UndoSet(int[] indexes, long[] oldValues) {
        this.indexes = indexes;
        this.oldValues = oldValues;
        int maxIndex = indexes[indexes.length - 1];
        filterShift =
                Integer.SIZE - Integer.numberOfLeadingZeros(maxIndex / indexes.length / MAX_FILTER_BITS_PER_ENTRY);
        filter = new long[2 * Integer.highestOneBit((maxIndex >>> filterShift) / Long.SIZE + 1)];
        wordStarts = new int[filter.length + 1];
        for (int index : indexes) {
            int bit = index >>> filterShift;
            filter[bit >>> 6] |= 1L << bit;
            wordStarts[(bit >>> 6) + 1]++;
        }
        for (int word = 1; word < wordStarts.length; word++) {
            wordStarts[word] += wordStarts[word - 1];
        }
    }

    /** Overwrites those of {@code values}, which were read from the index {@code start} on, that are in this set. */
    void restoreRange(int start, int count, long[] values) {
        for (int i = findCeilingPosition(start); i < indexes.length && indexes[i] - start < count; i++) {
            values[indexes[i] - start] = oldValues[i];
        }
    }

    /** Overwrites those of {@code values}, which were read at {@code readIndexes}, that are in this set. */
    void restoreValues(int[] readIndexes, int count, long[] values) {
        if (count >= FILTER_TESTS_PER_SEARCH && tryRestoreAscending(readIndexes, count, values)) {
            return;
        }
        for (int start = 0; start < count; start += Long.SIZE) {
            long candidates = testFilter(readIndexes, start, Math.min(count, start + Long.SIZE));
            for (; candidates != 0; candidates &= candidates - 1) {
                int i = start + Long.numberOfTrailingZeros(candidates);
                int position = findCeilingPosition(readIndexes[i]);
                if (position < indexes.length && indexes[position] == readIndexes[i]) {
                    values[i] = oldValues[position];
                }
            }
        }
    }

    /** Returns false, and has no effect, unless {@code readIndexes} strictly ascend and few entries lie between them. */
    private boolean tryRestoreAscending(int[] readIndexes, int count, long[] values) {
        int signs = 0;
        for (int i = 1; i < count; i++) {
            signs |= readIndexes[i] - readIndexes[i - 1] - 1;
        }
        if (signs < 0) {
            return false;
        }
        int start = findCeilingPosition(readIndexes[0]);
        int end = findCeilingPosition(readIndexes[count - 1] + 1);
        if (end - start > count / FILTER_TESTS_PER_SEARCH) {
            return false;
        }
        for (int position = start; position < end; position++) {
            int i = Arrays.binarySearch(readIndexes, 0, count, indexes[position]);
            if (i >= 0) {
                values[i] = oldValues[position];
            }
        }
        return true;
    }

    /** Returns one bit for each of at most 64 {@code readIndexes}. Without a branch, the cache misses overlap. */
    private long testFilter(int[] readIndexes, int start, int end) {
        int wordMask = filter.length - 1;
        long candidates = 0;
        for (int i = start; i < end; i++) {
            int bit = readIndexes[i] >>> filterShift;
            candidates |= ((filter[(bit >>> 6) & wordMask] >>> bit) & 1) << i;
        }
        return candidates;
    }

    /** Returns the union with the set of the following versions. An index that is in both keeps this set's value. */
    UndoSet mergeWithLater(UndoSet later) {
        int[] mergedIndexes = new int[indexes.length + later.indexes.length];
        long[] mergedValues = new long[mergedIndexes.length];
        int count = 0;
        for (int i = 0, j = 0; i < indexes.length || j < later.indexes.length; count++) {
            int index = i < indexes.length ? indexes[i] : Integer.MAX_VALUE;
            int laterIndex = j < later.indexes.length ? later.indexes[j] : Integer.MAX_VALUE;
            mergedIndexes[count] = Math.min(index, laterIndex);
            mergedValues[count] = index <= laterIndex ? oldValues[i] : later.oldValues[j];
            i += index <= laterIndex ? 1 : 0;
            j += laterIndex <= index ? 1 : 0;
        }
        return new UndoSet(Arrays.copyOf(mergedIndexes, count), Arrays.copyOf(mergedValues, count));
    }

    /** Returns the first position in {@code indexes} with at least {@code index}, or the length of that array. */
    private int findCeilingPosition(int index) {
        int bit = index >>> filterShift;
        int word = Math.min(bit >>> 6, filter.length - 1);
        // Each lower bit of the word stands for at least one entry, and usually for exactly one.
        int start = wordStarts[word] + Long.bitCount(filter[word] & ((1L << bit) - 1));
        if (start == indexes.length || indexes[start] >= index) {
            return start;
        }
        int position = Arrays.binarySearch(indexes, start, wordStarts[word + 1], index);
        return position < 0 ? ~position : position;
    }
}
