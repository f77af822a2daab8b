package dev.tidemark.index.memory;

import dev.tidemark.mapping.DocumentHeap;
import java.util.Arrays;

/**
 * Grows the arrays of one segment, and counts their bytes. An array is replaced by a longer copy, so a reader that holds
 * the previous array keeps every element that was written before.
 */
final class ArrayAllocator {
    private long allocatedBytes;

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    byte[] ensureLength(byte[] array, int length) {
        return length <= array.length ? array : Arrays.copyOf(array, reserveLength(array.length, length, Byte.BYTES));
    }

    int[] ensureLength(int[] array, int length) {
        return length <= array.length
                ? array
                : Arrays.copyOf(array, reserveLength(array.length, length, Integer.BYTES));
    }

    long[] ensureLength(long[] array, int length) {
        return length <= array.length ? array : Arrays.copyOf(array, reserveLength(array.length, length, Long.BYTES));
    }

    /** Precedes an allocation. It waits if the node has no heap for it. */
    void addBytes(long byteCount) {
        DocumentHeap.getMeter().accept(byteCount);
        allocatedBytes += byteCount;
    }

    private int reserveLength(int oldLength, int minimumLength, int elementBytes) {
        int length = Math.addExact(minimumLength, minimumLength / 2 + 8);
        addBytes((long) (length - oldLength) * elementBytes);
        return length;
    }
}
