package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;

/**
 * Direct access to a whole file. A byte may affect a result only after {@link #verifyRange}, or after a checksum that is
 * stored in the file has confirmed it. Thread-safe.
 */
public interface MappedFile {
    ValueLayout.OfChar CHAR_LAYOUT = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    ValueLayout.OfInt INT_LAYOUT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    ValueLayout.OfLong LONG_LAYOUT = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** An {@link IndexInput} that verifies its reads must implement this. */
    interface Provider {
        MappedFile mapFile() throws IOException;
    }

    MemorySegment getMemory();

    /** Verifies the blocks that overlap the range, which may exceed the file. */
    default void verifyRange(long offset, long length) throws IOException {}

    /** Precedes a random read without {@link #verifyRange}, so that a page fault does not read ahead. */
    default void loadRange(long offset, long length) {}

    /** The result is valid until {@code input} is closed. */
    static MappedFile fromInput(IndexInput input) throws IOException {
        if (input instanceof Provider provider) {
            return provider.mapFile();
        }
        MemorySegment memory =
                input instanceof MemorySegmentAccessInput mapped ? mapped.segmentSliceOrNull(0, input.length()) : null;
        if (memory == null) {
            throw new IOException("input [" + input
                    + "] needs an MMapDirectory whose maxChunkSize exceeds its length of " + input.length() + " bytes");
        }
        return () -> memory;
    }
}
