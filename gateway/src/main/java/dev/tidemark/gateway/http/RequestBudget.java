package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryReservation;
import dev.tidemark.core.settings.GatewaySettings;
import java.util.concurrent.atomic.AtomicInteger;

/** Bounds the count and the memory of all requests in flight, from their header to the end of their response. */
final class RequestBudget {
    /** Requests over this size cannot use the last eighth of the budget, so that bulk loads leave room for searches. */
    private static final long SMALL_REQUEST_BYTES = 64 * 1024;

    private final MemoryAccount account;
    private final HeapPressure heapPressure;
    private final long maxBytes;
    private final int maxRequestCount;
    private final AtomicInteger requestCount = new AtomicInteger();

    // Guarded by this.
    private long lowPriorityBytes;
    private int lowPriorityCount;

    RequestBudget(MemoryAccount account, HeapPressure heapPressure, int maxRequestCount) {
        this.account = account;
        this.heapPressure = heapPressure;
        maxBytes = account.getLimitBytes();
        this.maxRequestCount = maxRequestCount;
    }

    long getUsedBytes() {
        return account.getUsedBytes();
    }

    int getRequestCount() {
        return requestCount.get();
    }

    /** Admits a request that announces {@code contentLength} bytes, which count only as they arrive. */
    Reservation admitRequest(long contentLength) {
        long totalBytes = getUsedBytes() + contentLength;
        if (totalBytes > computeLimit(contentLength)) {
            throw createRefusal(contentLength, totalBytes);
        }
        checkFreeHeap(contentLength, totalBytes);
        if (requestCount.incrementAndGet() > maxRequestCount) {
            requestCount.decrementAndGet();
            throw ApiException.rejected("the gateway has reached [" + GatewaySettings.MAX_REQUEST_COUNT.key() + "] of ["
                    + maxRequestCount + "]");
        }
        return new Reservation();
    }

    private long computeLimit(long requestBytes) {
        return requestBytes <= SMALL_REQUEST_BYTES ? maxBytes : maxBytes - maxBytes / 8;
    }

    private ApiException createRefusal(long requestBytes, long totalBytes) {
        long limit = computeLimit(requestBytes);
        String reason = "the request needs [" + requestBytes + "] bytes of memory and other requests use ["
                + (totalBytes - requestBytes) + "], but [" + GatewaySettings.MEMORY_RATIO.key() + "] allows [" + limit
                + "]";
        return requestBytes > limit
                ? new ApiException(413, "content_too_long_exception", reason)
                : ApiException.rejected(reason);
    }

    /** A request beyond the limit gets that refusal instead, because a retry cannot succeed. */
    private void checkFreeHeap(long requestBytes, long totalBytes) {
        if (requestBytes > SMALL_REQUEST_BYTES && totalBytes <= computeLimit(requestBytes)) {
            heapPressure.checkFreeHeap(totalBytes);
        }
    }

    /** Low-priority writes may wait for seconds, so they get three quarters of each bound. One alone may have more. */
    private synchronized void addLowPriorityRequest(long byteCount) {
        boolean exceedsBytes = lowPriorityBytes + byteCount > maxBytes - maxBytes / 4;
        if (lowPriorityCount > 0 && (exceedsBytes || lowPriorityCount >= maxRequestCount - maxRequestCount / 4)) {
            throw ApiException.rejected("writes of [priority] low have reached three quarters of ["
                    + (exceedsBytes ? GatewaySettings.MEMORY_RATIO : GatewaySettings.MAX_REQUEST_COUNT).key()
                    + "]; retry with backoff");
        }
        lowPriorityBytes += byteCount;
        lowPriorityCount++;
    }

    private synchronized void removeLowPriorityRequest(long byteCount) {
        lowPriorityBytes -= byteCount;
        lowPriorityCount--;
    }

    /** The share of one request. Thread-safe. */
    final class Reservation {
        private final MemoryReservation memory = account.openReservation();
        private boolean released;

        /** A {@code byteCount} that is not positive releases memory, and is never refused. */
        synchronized void reserveBytes(long byteCount) {
            if (released || byteCount <= 0) {
                memory.addBytes(byteCount);
                return;
            }
            long requestBytes = memory.getByteCount() + byteCount;
            checkFreeHeap(requestBytes, getUsedBytes() + byteCount);
            if (!memory.tryAddBytes(byteCount, computeLimit(requestBytes))) {
                throw createRefusal(requestBytes, getUsedBytes() + byteCount);
            }
        }

        /** Counts this request as a low-priority write until the result is run, or throws an {@link ApiException} of status 429. */
        synchronized Runnable reserveLowPriorityShare() {
            long byteCount = memory.getByteCount();
            addLowPriorityRequest(byteCount);
            return () -> removeLowPriorityRequest(byteCount);
        }

        /** Replaces the reserved amount, whatever the limit. */
        synchronized void setBytes(long byteCount) {
            memory.addBytes(byteCount - memory.getByteCount());
        }

        synchronized void releaseBytes() {
            if (!released) {
                memory.close();
                released = true;
                requestCount.decrementAndGet();
            }
        }
    }
}
