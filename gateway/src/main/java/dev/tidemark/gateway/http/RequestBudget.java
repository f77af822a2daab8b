package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.settings.GatewaySettings;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the count and the memory of all requests in flight, from their header to the end of their response. */
final class RequestBudget {
    /** Requests over this size cannot use the last eighth of the budget, so that bulk loads leave room for searches. */
    private static final long SMALL_REQUEST_BYTES = 64 * 1024;

    private final long maxBytes;
    private final int maxRequestCount;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicInteger requestCount = new AtomicInteger();

    // Guarded by this.
    private long lowPriorityBytes;
    private int lowPriorityCount;

    RequestBudget(long maxBytes, int maxRequestCount) {
        this.maxBytes = maxBytes;
        this.maxRequestCount = maxRequestCount;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    int getRequestCount() {
        return requestCount.get();
    }

    /** Admits a request that announces {@code contentLength} bytes, which count only as they arrive. */
    Reservation admitRequest(long contentLength) {
        checkBytes(contentLength, usedBytes.get() + contentLength);
        if (requestCount.incrementAndGet() > maxRequestCount) {
            requestCount.decrementAndGet();
            throw ApiException.rejected("the gateway has reached [" + GatewaySettings.MAX_REQUEST_COUNT.key() + "] of ["
                    + maxRequestCount + "]");
        }
        return new Reservation();
    }

    private void checkBytes(long requestBytes, long totalBytes) {
        long limit = requestBytes <= SMALL_REQUEST_BYTES ? maxBytes : maxBytes - maxBytes / 8;
        if (totalBytes > limit) {
            String reason = "the request needs [" + requestBytes + "] bytes of memory and other requests use ["
                    + (totalBytes - requestBytes) + "], but [" + GatewaySettings.MEMORY_RATIO.key() + "] allows ["
                    + limit + "]";
            throw requestBytes > limit
                    ? new ApiException(413, "content_too_long_exception", reason)
                    : ApiException.rejected(reason);
        }
        if (requestBytes > SMALL_REQUEST_BYTES) {
            HeapPressure.PROCESS.checkFreeHeap(totalBytes);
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
        private long reservedBytes;
        private boolean released;

        /** A {@code byteCount} that is not positive releases memory, and is never refused. */
        synchronized void reserveBytes(long byteCount) {
            if (released || byteCount <= 0) {
                setBytes(reservedBytes + byteCount);
                return;
            }
            long requestBytes = reservedBytes + byteCount;
            // Bytes that are refused never count, or they would cause the refusal of other requests.
            usedBytes.updateAndGet(totalBytes -> {
                checkBytes(requestBytes, totalBytes + byteCount);
                return totalBytes + byteCount;
            });
            reservedBytes += byteCount;
        }

        /** Counts this request as a low-priority write until the result is run, or throws an {@link ApiException} of status 429. */
        synchronized Runnable reserveLowPriorityShare() {
            long byteCount = reservedBytes;
            addLowPriorityRequest(byteCount);
            return () -> removeLowPriorityRequest(byteCount);
        }

        /** Replaces the reserved amount, whatever the limit. */
        synchronized void setBytes(long byteCount) {
            if (!released) {
                usedBytes.addAndGet(byteCount - reservedBytes);
                reservedBytes = byteCount;
            }
        }

        synchronized void releaseBytes() {
            if (!released) {
                setBytes(0);
                released = true;
                requestCount.decrementAndGet();
            }
        }
    }
}
