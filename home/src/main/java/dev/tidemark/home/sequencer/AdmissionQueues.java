package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteShape;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link RequestQueue} of each priority, their bounds, and the choice between them. Confined to the event loop. */
final class AdmissionQueues {
    private static final long MAX_PENDING_BYTES = FixedPool.PENDING_WRITES.getBytes();

    /** A normal request is refused on arrival if it would wait for this part of the queue timeout for its first quantum. */
    private static final double MAX_FIRST_QUANTUM_WAIT_RATIO = 0.25;

    /** A flow may always have this many waiting requests, because the writers of a batch job are slowed by waiting, and may fail if refused. */
    private static final int MAX_WRITER_COUNT = 256;

    /** The longest wait once a flow with more requests is {@linkplain FlowHistory#isOverloaded overloaded}. */
    private static final Duration OVERLOAD_WAIT = Duration.ofMillis(250);

    private static final int MAX_FLOW_COUNT = 1_024;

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
    private final BiConsumer<Item, WriteResult> onRefusal;

    /** In the order of their last requests. */
    private final SequencedMap<WriteShape, FlowHistory> flows = new LinkedHashMap<>(16, 0.75f, true);

    private volatile long pendingBytes;
    private long lowPendingBytes;

    AdmissionQueues(
            FlowControl flowControl,
            Duration queueTimeout,
            WriteResult timeoutResult,
            BiConsumer<Item, WriteResult> onRefusal) {
        this.onRefusal = onRefusal;
        this.flowControl = flowControl;
        this.queueTimeout = queueTimeout;
        Consumer<Item> onTimeout = item -> onRefusal.accept(item, timeoutResult);
        normalQueue = new RequestQueue(queueTimeout.toNanos(), onTimeout);
        lowQueue = new RequestQueue(
                queueTimeout.toNanos(),
                onTimeout.andThen(_ -> flowControl.getLowPriorityLimit().recordRefusal()));
    }

    RequestQueue getQueue(WritePriority priority) {
        return priority == WritePriority.LOW ? lowQueue : normalQueue;
    }

    FlowHistory getFlow(WriteShape shape) {
        FlowHistory flow = flows.computeIfAbsent(shape, _ -> new FlowHistory());
        if (flows.size() > MAX_FLOW_COUNT) {
            flows.pollFirstEntry();
        }
        return flow;
    }

    /**
     * Throws an {@link ApiException} of status 429 if {@code request} does not fit. Low-priority requests get half of the bytes, and the last
     * eighth is for flows with a short queue.
     */
    void checkCapacity(PendingRequest request) {
        RequestQueue.Backlog backlog = getQueue(request.getPriority()).getBacklog(request.getFlow());
        long reservedBytes = backlog.getByteCount() > MAX_PENDING_BYTES / 4 ? MAX_PENDING_BYTES / 8 : 0;
        long maxWaitNanos = (long) (queueTimeout.toNanos() * MAX_FIRST_QUANTUM_WAIT_RATIO);
        boolean overloaded = request.getFlow().isOverloaded(request.getArrivalNanos());
        boolean hasManyWriters = overloaded || backlog.getRequestCount() >= MAX_WRITER_COUNT;
        try {
            if (hasManyWriters) {
                checkMeasuredWait(
                        request,
                        backlog,
                        overloaded ? Math.min(maxWaitNanos, OVERLOAD_WAIT.toNanos()) : maxWaitNanos,
                        overloaded);
            }
            checkBytes("writes", pendingBytes, request, MAX_PENDING_BYTES - reservedBytes);
            if (request.getPriority() == WritePriority.LOW) {
                checkBytes("writes of [priority] low", lowPendingBytes, request, MAX_PENDING_BYTES / 2);
                // A refusal is better than the unknown outcome at the end of the request's own timeout.
                checkExpectedWait(
                        request,
                        flowControl.getLowPriorityLimit().getExpectedRate(),
                        Math.min(queueTimeout.toNanos(), request.getTimeoutNanos() / 3));
            } else {
                checkExpectedWait(request, flowControl.getAttainableRate(), maxWaitNanos);
            }
        } catch (ApiException e) {
            if (hasManyWriters) {
                request.getFlow().recordRefusal(request.getArrivalNanos());
            }
            if (request.getPriority() == WritePriority.LOW) {
                flowControl.getLowPriorityLimit().recordRefusal();
            }
            throw e;
        }
    }

    void recordArrival(PendingRequest request) {
        addPendingBytes(request.getPriority(), request.getByteCount());
        if (request.getPriority() == WritePriority.LOW) {
            request.getFlow().recordLowRequest(request.getArrivalNanos());
            flowControl.getLowPriorityLimit().recordBacklog(lowPendingBytes);
        } else if (!request.getFlow().isBatchJob(request.getArrivalNanos())) {
            flowControl.getLowPriorityLimit().recordContention();
        }
    }

    /** No rate limit shows that the leader itself is too slow. Waiting requests hold connections, which a client may need for other flows. */
    private void checkMeasuredWait(
            PendingRequest request, RequestQueue.Backlog backlog, long maxWaitNanos, boolean refusesWaitingRequests) {
        long nanoTime = request.getArrivalNanos();
        if (backlog.getLongestWaitNanos(nanoTime) <= maxWaitNanos) {
            return;
        }
        ApiException refusal = ApiException.rejected("writes arrive faster than the cluster takes them: "
                + backlog.getRequestCount() + " requests of this size and type have waited for up to "
                + backlog.getLongestWaitNanos(nanoTime) / 1_000_000 + " ms; retry with backoff");
        WriteResult result = WriteResult.ofFailure(refusal.toError());
        while (refusesWaitingRequests && backlog.getLongestWaitNanos(nanoTime) > maxWaitNanos) {
            PendingRequest refused = getQueue(request.getPriority()).removeOldestUnstartedRequest(request.getFlow());
            while (refused.getUntakenCount() > 0) {
                onRefusal.accept(refused.takeItem(), result);
            }
        }
        throw refusal;
    }

    private void checkExpectedWait(PendingRequest request, double rateLimit, long maxWaitNanos) {
        double precedingCost = getQueue(request.getPriority()).estimatePrecedingCost(request.getFlow());
        if (precedingCost > 0 && precedingCost / rateLimit * 1e9 > maxWaitNanos) {
            throw ApiException.rejected("flow control admits " + Math.round(rateLimit) + " writes per second, and "
                    + Math.round(precedingCost) + " writes are ahead of this request; retry with backoff");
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
