package dev.tidemark.gateway.search;

import dev.tidemark.gateway.read.RoundLimits;
import java.time.Duration;
import java.util.function.ToLongFunction;

/** The deadline of one search or lookup, and the share of the request's memory that its nodes' responses take. Thread-safe. */
final class OperationLimits<R> implements RoundLimits<R> {
    private final ReadTask task;
    private final Duration timeout;
    private final ToLongFunction<R> sizeEstimator;
    private long reservedBytes;
    private boolean finished;

    OperationLimits(ReadTask task, Duration timeout, ToLongFunction<R> sizeEstimator) {
        this.task = task;
        this.timeout = timeout;
        this.sizeEstimator = sizeEstimator;
    }

    @Override
    public void checkDeadline() {
        task.checkDeadline(timeout);
    }

    @Override
    public synchronized void reserveResponse(R response) {
        if (!finished) {
            long byteCount = sizeEstimator.applyAsLong(response);
            task.reserveMemory(byteCount);
            reservedBytes += byteCount;
        }
    }

    /** Ends the operation, which keeps at most {@code byteCount} bytes of the responses. */
    synchronized void retainBytes(long byteCount) {
        finished = true;
        if (byteCount < reservedBytes) {
            task.reserveMemory(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }
    }
}
