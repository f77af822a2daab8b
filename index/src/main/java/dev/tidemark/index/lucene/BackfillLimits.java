package dev.tidemark.index.lucene;

/**
 * The heap and the threads that the backfills of one node divide.
 *
 * @param minThreadBytes the heap below which a thread of a {@link ParallelLoad} writes segments so small that merging them
 *     costs its gain
 */
record BackfillLimits(long heapBytes, int threadCount, long minThreadBytes) {
    private static final int MAX_THREAD_COUNT = 8;
    private static final long MIN_THREAD_BYTES = 128 << 20;

    /** A backfill fills one buffer and flushes another, and the flush and the vocabularies each need as much again. */
    private static final int BUFFERS_PER_BACKFILL = 4;

    /** The threads take half of the cores. Live records and merges need the others. */
    static BackfillLimits createLimits(long heapBytes, int coreCount) {
        return new BackfillLimits(heapBytes, Math.min(coreCount / 2, MAX_THREAD_COUNT), MIN_THREAD_BYTES);
    }

    /** Returns the size at which a backfill without threads flushes. It needs about 650 bytes for a document of 1 KB. */
    long computeBufferBytes(int backfillCount) {
        return LuceneNodeStorage.clampBufferBytes(heapBytes / BUFFERS_PER_BACKFILL / Math.max(2, backfillCount));
    }

    long computeHeapBytes(int backfillCount) {
        return heapBytes / Math.max(1, backfillCount);
    }

    int computeThreadCount(int backfillCount) {
        return (int) Math.min(threadCount, heapBytes / minThreadBytes) / Math.max(1, backfillCount);
    }
}
