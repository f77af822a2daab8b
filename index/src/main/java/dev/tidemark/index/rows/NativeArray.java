package dev.tidemark.index.rows;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;

/** An array of longs, or of unsigned ints, outside the heap. */
final class NativeArray {
    private final MemorySegment memory;
    private final boolean hasLongs;

    /** {@code valueBytes} is 4 or 8. {@code allocator} must return zeroed memory. */
    NativeArray(int length, int valueBytes, SegmentAllocator allocator) {
        if (valueBytes != Integer.BYTES && valueBytes != Long.BYTES) {
            throw new IllegalArgumentException("valueBytes must be 4 or 8, got " + valueBytes);
        }
        memory = allocator.allocate((long) length * valueBytes, Long.BYTES);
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

    /** The loop does nothing else, so that its cache misses overlap. */
    void readValues(int[] indexes, int count, long[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = getValue(indexes[i]);
        }
    }
}
