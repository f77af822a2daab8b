package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The requests that have operations left to prepare. They are served round-robin, one quantum of operations at a time,
 * so that a small request does not wait for all of a large one. Confined to the event loop.
 */
final class RequestQueue {
    static final int MAX_QUANTUM_OPERATION_COUNT = 128;
    private static final int SHORT_QUANTUM_OPERATION_COUNT = 36;
    static final int MAX_QUANTUM_BYTES = 256 << 10;
    private static final int LARGE_RECORD_BYTES = 4 << 10;

    private final Deque<PendingRequest> requests = new ArrayDeque<>();
    private final long timeoutNanos;
    private final Consumer<Item> onTimeout;
    private long roundOperationCount;
    private long delayCount;

    /** Passes the remaining items of a request that has waited for {@code timeoutNanos} to {@code onTimeout}. */
    RequestQueue(long timeoutNanos, Consumer<Item> onTimeout) {
        this.timeoutNanos = timeoutNanos;
        this.onTimeout = onTimeout;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Returns about how many operations precede the first quantum of a request that is added now. */
    long getRoundOperationCount() {
        return roundOperationCount;
    }

    /** Records that requests of this queue wait for capacity. */
    void recordDelay() {
        delayCount++;
    }

    long getDelayCount() {
        return delayCount;
    }

    void addRequest(PendingRequest request) {
        requests.addLast(request);
        roundOperationCount += getQuantumOperationCount(request);
    }

    void removeRequest(PendingRequest request) {
        if (request.getUntakenCount() > 0) {
            requests.remove(request);
            roundOperationCount -= getQuantumOperationCount(request);
        }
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
        while (!requests.isEmpty() && items.size() < maxOperationCount / 2 && sliceBytes < MAX_QUANTUM_BYTES / 2) {
            PendingRequest request = requests.removeFirst();
            roundOperationCount -= getQuantumOperationCount(request);
            while (request.getUntakenCount() > 0 && nanoTime - request.getArrivalNanos() > timeoutNanos) {
                request.markTimedOut();
                onTimeout.accept(request.takeItem());
            }
            long byteLimit = sliceBytes + MAX_QUANTUM_BYTES;
            for (int count = Math.min(request.getUntakenCount(), maxOperationCount);
                    count > 0 && sliceBytes < byteLimit;
                    count--) {
                items.addLast(request.takeItem());
                sliceBytes += items.getLast().getExpectedRecordBytes();
            }
            if (request.getUntakenCount() > 0) {
                addRequest(request);
            }
        }
        return items;
    }

    private static int getQuantumOperationCount(PendingRequest request) {
        return Math.min(request.getUntakenCount(), MAX_QUANTUM_OPERATION_COUNT);
    }
}
