package dev.tidemark.index.search;

import java.util.concurrent.Semaphore;

/**
 * The fetched bytes of one read. Once they are large, the read waits for a permit of the node, so that the heap does
 * not have to hold {@code search.max_fetch_bytes} for every search thread. Not thread-safe.
 */
final class FetchBudget implements AutoCloseable {
    private static final long LARGE_FETCH_BYTES = 1 << 20;

    /** A response is copied about three times, and large responses may take a quarter of the heap. */
    private static final int HEAP_BYTES_PER_FETCHED_BYTE = 12;

    private final SearchLimits limits;
    private final Semaphore permits;
    private long byteCount;
    private boolean holdsPermit;

    FetchBudget(SearchLimits limits, Semaphore permits) {
        this.limits = limits;
        this.permits = permits;
    }

    static Semaphore createPermits(SearchLimits limits) {
        long permitCount =
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FETCHED_BYTE / Math.max(1, limits.maxFetchBytes());
        return new Semaphore(Math.clamp(permitCount, 1, Integer.MAX_VALUE), true);
    }

    /** May block. A holder of a permit waits for nothing else, so this cannot deadlock. */
    void addBytes(long fetchedBytes) {
        byteCount += fetchedBytes;
        limits.checkFetchBytes(byteCount);
        if (byteCount > LARGE_FETCH_BYTES && !holdsPermit) {
            permits.acquireUninterruptibly();
            holdsPermit = true;
        }
    }

    @Override
    public void close() {
        if (holdsPermit) {
            permits.release();
        }
    }
}
