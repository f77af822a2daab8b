package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.protocol.home.WritePriority;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link RequestQueue} of each priority, their bounds, and the choice between them. Confined to the event loop. */
final class AdmissionQueues {
    private static final long MAX_PENDING_BYTES = FixedPool.PENDING_WRITES.getBytes();

    /** A normal request is refused on arrival if it would wait for this part of the queue timeout for its first quantum. */
    private static final double MAX_FIRST_QUANTUM_WAIT_RATIO = 0.25;

    /** The capacity from which a slice is taken. */
    enum Share {
        NORMAL,
        /** Low priority, while no normal request waits. */
        SPARE,
        /** Low priority, ahead of normal requests. */
        GUARANTEED;

        WritePriority getPriority() {
            return this == NORMAL ? WritePriority.NORMAL : WritePriority.LOW;
        }
    }

    private final FlowControl flowControl;
    private final Duration queueTimeout;
    private final RequestQueue normalQueue;
    private final RequestQueue lowQueue;
    private volatile long pendingBytes;
    private long lowPendingBytes;

    AdmissionQueues(FlowControl flowControl, Duration queueTimeout, Consumer<Item> onTimeout) {
        this.flowControl = flowControl;
        this.queueTimeout = queueTimeout;
        normalQueue = new RequestQueue(queueTimeout.toNanos(), onTimeout);
        lowQueue = new RequestQueue(queueTimeout.toNanos(), onTimeout);
    }

    RequestQueue getQueue(WritePriority priority) {
        return priority == WritePriority.LOW ? lowQueue : normalQueue;
    }

    /** Throws an {@link ApiException} of status 429 if {@code request} does not fit. Low-priority requests get half of the bytes. */
    void checkCapacity(PendingRequest request) {
        checkBytes("writes", pendingBytes, request, MAX_PENDING_BYTES);
        if (request.getPriority() == WritePriority.LOW) {
            checkBytes("writes of [priority] low", lowPendingBytes, request, MAX_PENDING_BYTES / 2);
            // A refusal is better than the unknown outcome at the end of the request's own timeout.
            checkWait(
                    lowQueue,
                    flowControl.getLowPriorityLimit().getExpectedRate(),
                    Math.min(queueTimeout.toNanos(), request.getTimeoutNanos() / 3));
        } else {
            checkWait(normalQueue, flowControl.getExpectedRate(), (long)
                    (queueTimeout.toNanos() * MAX_FIRST_QUANTUM_WAIT_RATIO));
        }
    }

    private static void checkWait(RequestQueue queue, double rateLimit, long maxWaitNanos) {
        if (!queue.isEmpty() && queue.getRoundOperationCount() / rateLimit * 1e9 > maxWaitNanos) {
            throw ApiException.rejected("flow control admits " + Math.round(rateLimit) + " writes per second, and "
                    + queue.getRoundOperationCount() + " writes are ahead of this request; retry with backoff");
        }
    }

    private static void checkBytes(String description, long usedBytes, PendingRequest request, long maxBytes) {
        if (usedBytes > 0 && usedBytes + request.getByteCount() > maxBytes) {
            throw ApiException.rejected("the home log has " + usedBytes + " bytes of pending " + description
                    + ", and its limit is " + maxBytes + "; retry with backoff");
        }
    }

    /** Thread-safe. */
    long getPendingBytes() {
        return pendingBytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes the field.
    void addPendingBytes(WritePriority priority, long byteCount) {
        pendingBytes += byteCount;
        lowPendingBytes += priority == WritePriority.LOW ? byteCount : 0;
    }

    /** Returns null if no request waits, or only low-priority ones that lack budget. */
    @Nullable
    Share selectShare() {
        boolean hasNormalRequests = !normalQueue.isEmpty();
        if (!lowQueue.isEmpty()) {
            if (flowControl.admitsLowPriority(hasNormalRequests)) {
                return hasNormalRequests ? Share.GUARANTEED : Share.SPARE;
            }
            lowQueue.recordDelay();
        }
        return hasNormalRequests ? Share.NORMAL : null;
    }

    /** Charges the budget of a low-priority {@code share}. A negative {@code cost} returns budget. */
    void chargeShare(Share share, double cost) {
        if (share != Share.NORMAL) {
            flowControl.getLowPriorityLimit().consumeBudget(cost, share == Share.GUARANTEED);
        }
    }
}
