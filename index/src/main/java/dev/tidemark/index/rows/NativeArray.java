package dev.tidemark.index.rows;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Objects;

/** An array of longs, or of unsigned ints, outside the heap. */
final class NativeArray {
    /** Unlike an arena's segment, a constant one needs no check of its class, lifetime and bounds for each value. */
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final MemorySegment memory;
    private final int length;
    private final boolean hasLongs;

    /** {@code valueBytes} is 4 or 8. {@code allocator} must return zeroed memory. */
    NativeArray(int length, int valueBytes, SegmentAllocator allocator) {
        if (valueBytes != Integer.BYTES && valueBytes != Long.BYTES) {
            throw new IllegalArgumentException("valueBytes must be 4 or 8, got " + valueBytes);
        }
        memory = allocator.allocate((long) length * valueBytes, Long.BYTES);
        this.length = length;
        hasLongs = valueBytes == Long.BYTES;
    }

    long getValue(int index) {
        return hasLongs
                ? memory.getAtIndex(JAVA_LONG_UNALIGNED, index)
                : Integer.toUnsignedLong(memory.getAtIndex(JAVA_INT_UNALIGNED, index));
    }

    void setValue(int index, long value) {
        if (hasLongs) {
            memory.setAtIndex(JAVA_LONG_UNALIGNED, index, value);
        } else {
            memory.setAtIndex(JAVA_INT_UNALIGNED, index, (int) value);
        }
    }

    void readRange(int start, int count, long[] values) {
        if (hasLongs) {
            MemorySegment.copy(memory, JAVA_LONG_UNALIGNED, (long) start * Long.BYTES, values, 0, count);
            return;
        }
        for (int i = 0; i < count; i++) {
            values[i] = Integer.toUnsignedLong(memory.getAtIndex(JAVA_INT_UNALIGNED, (long) start + i));
        }
    }

    /** The array must have ints. */
    void readRange(int start, int count, int[] values) {
        MemorySegment.copy(memory, JAVA_INT_UNALIGNED, (long) start * Integer.BYTES, values, 0, count);
    }

    /** The fewer instructions a loop has, the more of its cache misses overlap. The memory must not be freed during the call. */
    void readValues(int[] indexes, int count, long[] values) {
        if (!memory.scope().isAlive()) {
            throw new IllegalStateException("the array's memory has been freed");
        }
        long address = memory.address();
        if (hasLongs) {
            for (int i = 0; i < count; i++) {
                values[i] = ADDRESS_SPACE.get(
                        JAVA_LONG_UNALIGNED, address + (long) Long.BYTES * Objects.checkIndex(indexes[i], length));
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = Integer.toUnsignedLong(ADDRESS_SPACE.get(
                        JAVA_INT_UNALIGNED, address + (long) Integer.BYTES * Objects.checkIndex(indexes[i], length)));
            }
        }
    }
}
