package dev.tidemark.gateway.changes;

import java.util.function.LongConsumer;

/** The memory of one request's newest page. A read can discard a page and begin another, whose memory replaces it. Thread-safe. */
final class PageReservation {
    private final LongConsumer memoryReserver;

    // Both guarded by this.
    private long pageNumber;
    private long reservedBytes;

    PageReservation(LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
    }

    /** Releases the memory of the previous page, and returns the reserver of the next. */
    synchronized LongConsumer beginPage() {
        reserveBytes(pageNumber, -reservedBytes);
        long newPageNumber = ++pageNumber;
        return byteCount -> reserveBytes(newPageNumber, byteCount);
    }

    private synchronized void reserveBytes(long callerPageNumber, long byteCount) {
        if (callerPageNumber == pageNumber) {
            memoryReserver.accept(byteCount);
            reservedBytes += byteCount;
        }
    }
}
