package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The requests that have operations left to prepare. Their flows get equal numbers of operations, so that one overloaded flow
 * delays no other. The requests of a flow are served round-robin, one quantum at a time, so that a small one does not wait for all of a large
 * one. Those of an overloaded flow are served in FIFO order. Confined to the event loop.
 */
final class RequestQueue {
    static final int MAX_QUANTUM_OPERATION_COUNT = 128;
    private static final int SHORT_QUANTUM_OPERATION_COUNT = 36;
    static final int MAX_QUANTUM_BYTES = 256 << 10;
    private static final int LARGE_RECORD_BYTES = 4 << 10;

    /** The waiting requests of one flow. */
    static final class Backlog {
        private final Deque<PendingRequest> requests = new ArrayDeque<>();
        private long roundOperationCount;
        private long byteCount;

        /** The operations left in its turn. The excess of the last quantum counts toward the next turn. */
        private int turnOperationCount = MAX_QUANTUM_OPERATION_COUNT;

        int getRequestCount() {
            return requests.size();
        }

        long getByteCount() {
            return byteCount;
        }

        long getLongestWaitNanos(long nanoTime) {
            return findOldestUnstartedRequest()
                    .map(request -> nanoTime - request.getArrivalNanos())
                    .orElse(0L);
        }

        private Optional<PendingRequest> findOldestUnstartedRequest() {
            return requests.stream().filter(request -> !request.hasStarted()).findFirst();
        }
    }

    private static final Backlog EMPTY_BACKLOG = new Backlog();

    /** In the order of their turns. None is empty. */
    private final SequencedMap<FlowHistory, Backlog> backlogs = new LinkedHashMap<>();

    private final long timeoutNanos;
    private final Consumer<Item> onTimeout;
    private long delayCount;

    /** Passes the remaining items of a request that has waited for {@code timeoutNanos} to {@code onTimeout}. */
    RequestQueue(long timeoutNanos, Consumer<Item> onTimeout) {
        this.timeoutNanos = timeoutNanos;
        this.onTimeout = onTimeout;
    }

    boolean isEmpty() {
        return backlogs.isEmpty();
    }

    Backlog getBacklog(FlowHistory flow) {
        return backlogs.getOrDefault(flow, EMPTY_BACKLOG);
    }

    /** Returns about the cost of the operations that precede the first quantum of a request of {@code flow} that is added now. */
    double estimatePrecedingCost(FlowHistory flow) {
        long operationCount = getBacklog(flow).roundOperationCount + MAX_QUANTUM_OPERATION_COUNT;
        double cost = 0;
        for (Map.Entry<FlowHistory, Backlog> entry : backlogs.entrySet()) {
            cost += entry.getKey().getMeanCost() * Math.min(operationCount, entry.getValue().roundOperationCount);
        }
        return cost;
    }

    /** Records that requests of this queue wait for capacity. */
    void recordDelay() {
        delayCount++;
    }

    long getDelayCount() {
        return delayCount;
    }

    void addRequest(PendingRequest request) {
        Backlog backlog = backlogs.computeIfAbsent(request.getFlow(), _ -> new Backlog());
        backlog.requests.addLast(request);
        backlog.roundOperationCount += getQuantumOperationCount(request);
        backlog.byteCount += request.getByteCount();
    }

    void removeRequest(PendingRequest request) {
        if (request.getUntakenCount() > 0) {
            detachRequest(request);
            removeBacklogIfEmpty(request.getFlow());
        }
    }

    private void detachRequest(PendingRequest request) {
        Backlog backlog = getBacklog(request.getFlow());
        if (backlog.requests.remove(request)) {
            backlog.roundOperationCount -= getQuantumOperationCount(request);
            backlog.byteCount -= request.getByteCount();
        }
    }

    private void removeBacklogIfEmpty(FlowHistory flow) {
        if (getBacklog(flow).requests.isEmpty()) {
            backlogs.remove(flow);
        }
    }

    /** Removes and returns the oldest request of {@code flow} that has had no quantum. One must exist. */
    PendingRequest removeOldestUnstartedRequest(FlowHistory flow) {
        PendingRequest request = getBacklog(flow).findOldestUnstartedRequest().orElseThrow();
        removeRequest(request);
        return request;
    }

    /**
     * Shortens the quantum of a request if {@code recordBytes}, weighted by indexing cost, far exceeds the estimate for
     * {@code sequenced}, as after a small update of a large document. The request's items that are in slices are
     * withdrawn, so that other requests do not wait for them.
     */
    void updateExpectedRecordBytes(Item sequenced, int recordBytes) {
        PendingRequest request = sequenced.request();
        if (recordBytes < LARGE_RECORD_BYTES
                || recordBytes / 2 < sequenced.getExpectedRecordBytes()
                || request.hasTimedOut()) {
            return;
        }
        requeueItemsAfter(sequenced, recordBytes);
    }

    /** Returns the items after {@code sequenced} from the slices to the queue, and expects each to emit {@code recordBytes}. */
    void requeueItemsAfter(Item sequenced, int recordBytes) {
        PendingRequest request = sequenced.request();
        removeRequest(request);
        request.withdrawItemsAfter(sequenced, recordBytes);
        if (request.getUntakenCount() > 0) {
            addRequest(request);
        }
    }

    /**
     * Takes whole quanta for the next slice; none if every request has timed out. With {@code idleWorkers} the quanta are
     * short, so that several workers share a bulk.
     */
    Deque<Item> takeSlice(long nanoTime, boolean idleWorkers) {
        int maxOperationCount = idleWorkers ? SHORT_QUANTUM_OPERATION_COUNT : MAX_QUANTUM_OPERATION_COUNT;
        Deque<Item> items = new ArrayDeque<>();
        long sliceBytes = 0;
        while (!backlogs.isEmpty() && items.size() < maxOperationCount / 2 && sliceBytes < MAX_QUANTUM_BYTES / 2) {
            Backlog backlog = backlogs.firstEntry().getValue();
            PendingRequest request = backlog.requests.getFirst();
            detachRequest(request);
            while (request.getUntakenCount() > 0 && nanoTime - request.getArrivalNanos() > timeoutNanos) {
                request.markTimedOut();
                onTimeout.accept(request.takeItem());
            }
            long byteLimit = sliceBytes + MAX_QUANTUM_BYTES;
            for (int count = Math.min(request.getUntakenCount(), maxOperationCount);
                    count > 0 && sliceBytes < byteLimit;
                    count--) {
                items.addLast(request.takeItem());
                int recordBytes = items.getLast().getExpectedRecordBytes();
                sliceBytes += recordBytes;
                backlog.turnOperationCount -=
                        Math.max(1, recordBytes / (MAX_QUANTUM_BYTES / MAX_QUANTUM_OPERATION_COUNT));
            }
            if (request.getUntakenCount() > 0) {
                addRequest(request);
                if (request.getFlow().isOverloaded(nanoTime)) {
                    // A started request is not refused for its age, so it must not wait another round for each quantum.
                    backlog.requests.addFirst(backlog.requests.removeLast());
                }
            }
            if (backlog.turnOperationCount <= 0) {
                backlog.turnOperationCount = Math.max(1, backlog.turnOperationCount + MAX_QUANTUM_OPERATION_COUNT);
                backlogs.putLast(request.getFlow(), backlog);
            }
            removeBacklogIfEmpty(request.getFlow());
        }
        return items;
    }

    private static int getQuantumOperationCount(PendingRequest request) {
        return Math.min(request.getUntakenCount(), MAX_QUANTUM_OPERATION_COUNT);
    }
}
