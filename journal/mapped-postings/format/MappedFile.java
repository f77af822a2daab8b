package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;

/** Direct access to a whole file. An {@link IndexInput} that verifies its reads must implement this. Thread-safe. */
public interface MappedFile {
    ValueLayout.OfChar CHAR_LAYOUT = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    ValueLayout.OfInt INT_LAYOUT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    ValueLayout.OfLong LONG_LAYOUT = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Verifies {@code length} bytes from {@code offset}, and returns the whole file. Only those may affect a result. */
    MemorySegment accessRange(long offset, long length) throws IOException;

    /** The result is valid until {@code input} is closed. */
    static MappedFile fromInput(IndexInput input) throws IOException {
        if (input instanceof MappedFile file) {
            return file;
        }
        MemorySegment memory =
                input instanceof MemorySegmentAccessInput mapped ? mapped.segmentSliceOrNull(0, input.length()) : null;
        if (memory == null) {
            throw new IOException("input [" + input
                    + "] needs an MMapDirectory whose maxChunkSize exceeds its length of " + input.length() + " bytes");
        }
        return (_, _) -> memory;
    }
}
