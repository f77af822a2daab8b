package dev.tidemark.index.lucene;

/** How many partitions a node builds at once, and with how many threads each. */
record BuildLimits(int buildCount, int threadCount) {
    private static final int MAX_THREAD_COUNT = 4;

    /** The buffers of one thread, and its share of the arrays by doc id. */
    private static final long HEAP_BYTES_PER_THREAD = 96 << 20;

    /** The threads may outnumber the cores, because a part of each build has only one. */
    static BuildLimits createLimits(long heapBytes, int coreCount) {
        int totalThreadCount = Math.clamp(heapBytes / HEAP_BYTES_PER_THREAD, 1, 2 * coreCount);
        int threadCount = Math.min(totalThreadCount, Math.min(coreCount, MAX_THREAD_COUNT));
        return new BuildLimits(totalThreadCount / threadCount, threadCount);
    }
}
