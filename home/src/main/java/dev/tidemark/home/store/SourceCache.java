package dev.tidemark.home.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of the {@code sources} column family that were last written or read, in native memory of a fixed size. The
 * key is the value's {@code seqNo}, whose source never changes, so nothing needs to be invalidated. Thread-safe.
 */
final class SourceCache implements AutoCloseable {
    private static final int PARTITION_BITS = 5;
    private static final int LENGTH_BITS = 14;
    private static final int MAX_VALUE_BYTES = (1 << LENGTH_BITS) - 1;
    private static final int BYTES_PER_SLOT = 192;

    private final Arena arena = Arena.ofShared();
    private final Partition[] partitions = new Partition[1 << PARTITION_BITS];

    SourceCache(long byteCount) {
        long ringBytes = Math.max(byteCount >> PARTITION_BITS, MAX_VALUE_BYTES);
        Arrays.setAll(partitions, _ -> new Partition(ringBytes, arena));
    }

    byte @Nullable [] findValue(long seqNo) {
        long hash = hashSeqNo(seqNo);
        byte[] value = getPartition(hash).readValue(hash);
        return value != null && SourceCodec.decodeSeqNo(value) == seqNo ? value : null;
    }

    void addValue(byte[] value) {
        if (value.length <= MAX_VALUE_BYTES) {
            long hash = hashSeqNo(SourceCodec.decodeSeqNo(value));
            getPartition(hash).appendValue(hash, value);
        }
    }

    /** No other call may overlap this one or follow it. */
    @Override
    public void close() {
        arena.close();
    }

    private Partition getPartition(long hash) {
        return partitions[(int) (hash >>> (Long.SIZE - PARTITION_BITS))];
    }

    private static long hashSeqNo(long seqNo) {
        return seqNo * 0x9E3779B97F4A7C15L;
    }

    /** A ring buffer of values. A slot is 0, or has a value's position in the endless stream above its length. */
    private static final class Partition {
        private final MemorySegment ring;
        private final MemorySegment slots;
        private final long slotCount;
        private long endPosition;

        Partition(long ringBytes, Arena arena) {
            slotCount = Math.min(ringBytes / BYTES_PER_SLOT, Integer.MAX_VALUE);
            ring = NativeMemory.allocateZeroed(ringBytes, Long.BYTES, arena);
            slots = NativeMemory.allocateZeroed(slotCount * Long.BYTES, Long.BYTES, arena);
        }

        synchronized byte @Nullable [] readValue(long hash) {
            long slot = slots.getAtIndex(ValueLayout.JAVA_LONG, computeSlotIndex(hash));
            long position = slot >>> LENGTH_BITS;
            if (slot == 0 || endPosition - position > ring.byteSize()) {
                return null;
            }
            return ring.asSlice(position % ring.byteSize(), slot & MAX_VALUE_BYTES)
                    .toArray(ValueLayout.JAVA_BYTE);
        }

        synchronized void appendValue(long hash, byte[] value) {
            long remainingBytes = ring.byteSize() - endPosition % ring.byteSize();
            long position = endPosition + (value.length > remainingBytes ? remainingBytes : 0);
            MemorySegment.copy(value, 0, ring, ValueLayout.JAVA_BYTE, position % ring.byteSize(), value.length);
            slots.setAtIndex(ValueLayout.JAVA_LONG, computeSlotIndex(hash), position << LENGTH_BITS | value.length);
            endPosition = position + value.length;
        }

        private long computeSlotIndex(long hash) {
            return ((hash << PARTITION_BITS >>> Integer.SIZE) * slotCount) >>> Integer.SIZE;
        }
    }
}
