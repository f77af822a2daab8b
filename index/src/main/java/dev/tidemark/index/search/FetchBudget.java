package dev.tidemark.index.search;

import java.util.concurrent.Semaphore;

/**
 * The fetched bytes and the aggregation buckets of one read. Once either is large, the read waits for a permit of the
 * node, so that the heap does not have to hold the limits of one read for every search thread. Not thread-safe.
 */
final class FetchBudget implements AutoCloseable {
    private static final long LARGE_FETCH_BYTES = 1 << 20;
    private static final long LARGE_BUCKET_COUNT = 20_000;

    /** An estimate for the arrays of a bucket, half full, and for its export. */
    private static final long HEAP_BYTES_PER_BUCKET = 75;

    /** A response is copied about three times. */
    private static final int HEAP_BYTES_PER_FETCHED_BYTE = 3;

    private final SearchLimits limits;
    private final Semaphore permits;
    private long byteCount;
    private long bucketCount;
    private boolean holdsPermit;

    FetchBudget(SearchLimits limits, Semaphore permits) {
        this.limits = limits;
        this.permits = permits;
    }

    /** Large reads may take a quarter of the heap. One that reaches both limits takes up to twice its share. */
    static Semaphore createPermits(SearchLimits limits, long budgetBytes) {
        double heapBytesPerRead = Math.max(
                (double) limits.maxFetchBytes() * HEAP_BYTES_PER_FETCHED_BYTE,
                (double) limits.maxCollectedBuckets() * HEAP_BYTES_PER_BUCKET);
        long permitCount = (long) (budgetBytes / heapBytesPerRead);
        return new Semaphore(Math.clamp(permitCount, 1, Integer.MAX_VALUE), true);
    }

    /** May block. A holder of a permit waits for nothing else, so this cannot deadlock. */
    void addBytes(long fetchedBytes) {
        byteCount += fetchedBytes;
        limits.checkFetchBytes(byteCount);
        if (byteCount > LARGE_FETCH_BYTES) {
            acquirePermit();
        }
    }

    /** May block, as {@link #addBytes} does. */
    void addBuckets(long addedCount) {
        bucketCount += addedCount;
        if (bucketCount > LARGE_BUCKET_COUNT) {
            acquirePermit();
        }
    }

    private void acquirePermit() {
        if (!holdsPermit) {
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
