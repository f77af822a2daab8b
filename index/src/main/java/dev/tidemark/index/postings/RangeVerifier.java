package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Verifies one part of a list as it is read. It remembers the last consecutive blocks. Not thread-safe. */
final class RangeVerifier {
    /** For bytes that are already verified. It never changes. */
    static final RangeVerifier VERIFIED = new RangeVerifier(() -> MemorySegment.NULL, Long.MAX_VALUE);

    private static final int BLOCK_BYTES = 4096;

    private final MappedFile file;
    private long verifiedStart;
    private long verifiedEnd;

    RangeVerifier(MappedFile file) {
        this(file, 0);
    }

    private RangeVerifier(MappedFile file, long verifiedEnd) {
        this.file = file;
        this.verifiedEnd = verifiedEnd;
    }

    /** Returns a verifier for another part of the same list. */
    RangeVerifier createSibling() {
        return equals(VERIFIED) ? VERIFIED : new RangeVerifier(file);
    }

    void verifyBytes(long startOffset, long endOffset) throws IOException {
        if (startOffset < verifiedStart || endOffset > verifiedEnd) {
            verifyBlocks(startOffset & -BLOCK_BYTES, (endOffset + BLOCK_BYTES - 1) & -BLOCK_BYTES);
        }
    }

    private void verifyBlocks(long startOffset, long endOffset) throws IOException {
        file.verifyRange(startOffset, endOffset - startOffset);
        boolean adjacent = startOffset <= verifiedEnd && endOffset >= verifiedStart;
        verifiedStart = adjacent ? Math.min(verifiedStart, startOffset) : startOffset;
        verifiedEnd = adjacent ? Math.max(verifiedEnd, endOffset) : endOffset;
    }
}
