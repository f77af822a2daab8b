package dev.tidemark.index.backfill;

/** Estimates, from the recent chunks, how wide a hash range fits into one chunk. Hashes are uniform. */
final class ChunkSizer {
    /** Leaves room for variance, because a range that does not fit costs another round trip. */
    private static final double TARGET_FILL_RATIO = 0.7;

    private static final double DECAY = 0.8;

    private double recentWidth;
    private double recentFill;
    private long indexedWidth;
    private long indexedDocumentCount;

    /** Records a received chunk that used {@code fillRatio} of the limit on its size. */
    void recordReceivedChunk(long width, double fillRatio) {
        recentWidth = recentWidth * DECAY + (double) width;
        recentFill = recentFill * DECAY + Math.max(fillRatio, 0.05);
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
