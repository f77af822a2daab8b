package dev.tidemark.index.postings;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;

/** The checksums of dictionary entries and short lists, which are far cheaper to verify than the blocks around them. */
final class RecordChecksums {
    /** A longer list has no checksum of its own. */
    static final int MAX_LIST_BYTES = 4096;

    private static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[MAX_LIST_BYTES]);

    private RecordChecksums() {}

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Copies the bytes, because a {@code ByteBuffer} would update a reference count that all threads share. */
    static int computeListChecksum(MemorySegment memory, long offset, int length) {
        byte[] buffer = BUFFER.get();
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, buffer, 0, length);
        return computeChecksum(buffer, 0, length);
    }
}
