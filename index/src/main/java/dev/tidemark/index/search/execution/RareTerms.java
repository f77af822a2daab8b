package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.CombinedPostings;
import dev.tidemark.index.combined.PostingsCombiner;
import dev.tidemark.index.postings.MappedPostings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SegmentAllocator;
import org.jspecify.annotations.Nullable;

/** The combined postings that one search builds for its rare terms. Not thread-safe. */
final class RareTerms {
    /** Of one search, outside the heap. */
    private static final long MAX_BYTES = 8 << 20;

    private final PostingsCombiner combiner = new PostingsCombiner();
    private @Nullable Arena arena;
    private long usedBytes;

    /** Returns null if the search has used its memory. The result is valid until {@link #freeMemory}. */
    @SuppressWarnings("MustBeClosedChecker")
    @Nullable
    CombinedPostings tryCombineLists(@Nullable MappedPostings[] lists, int maxDoc) throws IOException {
        long byteCount = PostingsCombiner.computeMaxBytes(lists, maxDoc);
        if (usedBytes + byteCount > MAX_BYTES) {
            return null;
        }
        usedBytes += byteCount;
        arena = arena == null ? Arena.ofConfined() : arena;
        return combiner.combineLists(lists, maxDoc, SegmentAllocator.slicingAllocator(arena.allocate(byteCount)));
    }

    void freeMemory() {
        if (arena != null) {
            arena.close();
            arena = null;
            usedBytes = 0;
        }
    }
}
