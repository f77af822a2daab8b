package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.resources.MemoryReservation;
import dev.tidemark.query.SearchLimits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The fetched bytes, the aggregation buckets and the working memory of one read. Once one of them is large, the read needs a
 * permit, which is a reservation of its limits in {@link MemoryPool#LARGE_READS}, so that the heap does not have to hold the limits of one read for every search thread. Not thread-safe.
 */
final class FetchBudget implements AutoCloseable {
    private static final long LARGE_FETCH_BYTES = 1 << 20;
    private static final long LARGE_BUCKET_COUNT = 20_000;

    /** The tree of a list of short terms and its query take about twelve times their JSON. */
    private static final long LARGE_BODY_BYTES = 256 << 10;

    /** An estimate for the arrays of a bucket, half full, and for its export. */
    private static final long HEAP_BYTES_PER_BUCKET = 75;

    /** A response is copied about three times. */
    private static final int HEAP_BYTES_PER_FETCHED_BYTE = 3;

    /** The searches of one {@code _msearch}. */
    static final int MAX_WAITING_COUNT = 256;

    private static final long MAX_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SearchLimits limits;
    private final MemoryAccount account;
    private final HeapPressure heapPressure;
    private long byteCount;
    private long bucketCount;
    private long workingByteCount;
    private long attemptStartNanos = System.nanoTime();
    private @Nullable MemoryReservation permit;

    /** Ends an attempt of a read, so that its thread serves other reads until the permit is granted or refused. */
    static final class PermitPendingException extends RuntimeException {
        final transient CompletableFuture<Void> permit;

        private PermitPendingException(CompletableFuture<Void> permit) {
            super("the read waits for a permit", null, false, false);
            this.permit = permit;
        }
    }

    /** Creates the budget of a read that shares its memory with no other. */
    FetchBudget(SearchLimits limits) {
        this(limits, MemoryAccount.createStandalone(MemoryPool.LARGE_READS, Long.MAX_VALUE), HeapPressure.PROCESS);
    }

    FetchBudget(SearchLimits limits, MemoryAccount account, HeapPressure heapPressure) {
        this.heapPressure = heapPressure;
        this.limits = limits;
        this.account = account;
    }

    static long computeShareBytes(SearchLimits limits) {
        return (long) Math.max(
                (double) limits.maxFetchBytes() * HEAP_BYTES_PER_FETCHED_BYTE,
                (double) limits.maxCollectedBuckets() * HEAP_BYTES_PER_BUCKET);
    }

    /** Resets the counts, and keeps the permit. */
    void startAttempt() {
        byteCount = 0;
        bucketCount = 0;
        workingByteCount = 0;
        attemptStartNanos = System.nanoTime();
    }

    /** Like the other additions, this may throw {@link PermitPendingException}. */
    void addBytes(long fetchedBytes) {
        byteCount += fetchedBytes;
        limits.checkFetchBytes(byteCount);
        if (byteCount > LARGE_FETCH_BYTES) {
            acquirePermit();
        }
    }

    /** Precedes the parsing of a request body of {@code bodyBytes}. */
    void reserveBody(int bodyBytes) {
        if (bodyBytes > LARGE_BODY_BYTES) {
            acquirePermit();
        }
    }

    /** Throws status 429 if this read is large, and the node needs the heap for work that it cannot refuse. */
    void checkFreeHeap() {
        if (permit != null) {
            heapPressure.checkFreeHeap();
        }
    }

    void addBuckets(long addedCount) {
        bucketCount += addedCount;
        if (bucketCount > LARGE_BUCKET_COUNT) {
            acquirePermit();
        }
    }

    /** Counts bytes that the gateway receives and the client does not. */
    void addKeyBytes(long keyBytes) {
        addWorkingBytes(keyBytes * HEAP_BYTES_PER_FETCHED_BYTE);
    }

    /** Counts heap for sort values, matchers and automata. A negative value releases it. */
    void addWorkingBytes(long addedBytes) {
        workingByteCount += addedBytes;
        if (workingByteCount <= LARGE_FETCH_BYTES * HEAP_BYTES_PER_FETCHED_BYTE) {
            return;
        }
        if (workingByteCount > computeShareBytes(limits)) {
            throw ApiException.illegalArgument(
                    "the sort values and the compiled query of this search, or its explanation, need more than "
                            + computeShareBytes(limits)
                            + " bytes on an index node, which follows from [search.max_fetch_bytes]; lower from + size, sort by shorter values, or nest the query less deeply");
        }
        acquirePermit();
    }

    /** Blocks for at most the time that a repetition of the attempt would cost. */
    private void acquirePermit() {
        heapPressure.checkFreeHeap();
        if (permit == null) {
            if (account.getWaitingCount() >= MAX_WAITING_COUNT) {
                throw ApiException.rejected(
                        MAX_WAITING_COUNT + " large reads already wait for the memory of an index node");
            }
            permit = account.reserveMemory(computeShareBytes(limits));
        }
        if (!permit.isGranted()) {
            long waitNanos = Math.min(System.nanoTime() - attemptStartNanos, MAX_BLOCKING_NANOS);
            permit.getGrant()
                    .exceptionally(_ -> null)
                    .completeOnTimeout(null, waitNanos, TimeUnit.NANOSECONDS)
                    .join();
            if (!permit.isGranted()) {
                throw new PermitPendingException(permit.getGrant());
            }
        }
    }

    @Override
    public void close() {
        if (permit != null) {
            permit.close();
        }
    }
}
