package dev.tidemark.index.postings;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Loads cache lines of mapped files in one short loop. Java has no prefetch instruction, and ordinary loads overlap only
 * while they fit the processor's reorder buffer together. Not thread-safe.
 */
final class Prefetcher {
    static final int CACHE_LINE_BYTES = 64;
    private static final int CAPACITY = 64;

    private final MemorySegment[] memories = new MemorySegment[CAPACITY];
    private final long[] offsets = new long[CAPACITY];
    private int count;

    /** Adds every {@link #CACHE_LINE_BYTES}th byte of the range, which is inside {@code file}. */
    void addRange(MappedFile file, long offset, long byteCount) {
        file.loadRange(offset, byteCount);
        MemorySegment memory = file.getMemory();
        for (long distance = 0; distance < byteCount; distance += CACHE_LINE_BYTES) {
            if (count == CAPACITY) {
                loadLines();
            }
            memories[count] = memory;
            offsets[count++] = offset + distance;
        }
    }

    void loadLines() {
        for (int i = 0; i < count; i++) {
            // The compiler would remove a load whose result is unused.
            offsets[i] = memories[i].get(ValueLayout.JAVA_BYTE, offsets[i]);
        }
        count = 0;
    }
}
