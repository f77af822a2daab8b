package dev.tidemark.index.backfill;

/** Estimates, from the recent chunks, how wide a hash range fits into one chunk. Hashes are uniform. */
final class ChunkSizer {
    /** Leaves room for variance, because a range that does not fit costs another round trip. */
    private static final double TARGET_FILL_RATIO = 0.7;

    /** Bounds the growth of the width after empty chunks. */
    private static final double MIN_FILL_RATIO = 0.05;

    private static final double DECAY = 0.8;

    private double recentWidth;
    private double recentFill;
    private long indexedWidth;
    private long indexedDocumentCount;

    /**
     * Records a received chunk that used {@code fillRatio} of the limit on its size. A document above the limit counts
     * as one full chunk, because a narrower range would not split it.
     */
    void recordReceivedChunk(long width, double fillRatio) {
        recentWidth = recentWidth * DECAY + (double) width;
        recentFill = recentFill * DECAY + Math.clamp(fillRatio, MIN_FILL_RATIO, 1);
    }

    void recordIndexedChunk(long width, int documentCount) {
        indexedWidth += width;
        indexedDocumentCount += documentCount;
    }

    /** Returns the width to request: unlimited until a chunk has shown the density. */
    long estimateChunkWidth() {
        return recentFill == 0 ? Long.MAX_VALUE : Math.max(1, (long) (recentWidth / recentFill * TARGET_FILL_RATIO));
    }

    long estimateDocumentCount(long width) {
        return indexedWidth == 0 ? 0 : (long) ((double) indexedDocumentCount / (double) indexedWidth * (double) width);
    }
}
