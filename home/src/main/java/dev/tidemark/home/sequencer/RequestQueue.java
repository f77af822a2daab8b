package dev.tidemark.home.sequencer;

import dev.tidemark.home.sequencer.PendingRequest.Item;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The requests that have operations left to prepare. They take turns, so that a small request does not wait for all of
 * a large one. Confined to the event loop.
 */
final class RequestQueue {
    private static final int MAX_SLICE_OPERATION_COUNT = 64;
    private static final int MAX_SLICE_BYTES = 128 << 10;

    private final Deque<PendingRequest> requests = new ArrayDeque<>();
    private final long timeoutNanos;
    private final Consumer<Item> onTimeout;
    private long roundOperationCount;

    /** Passes the remaining items of a request that has waited for {@code timeoutNanos} to {@code onTimeout}. */
    RequestQueue(long timeoutNanos, Consumer<Item> onTimeout) {
        this.timeoutNanos = timeoutNanos;
        this.onTimeout = onTimeout;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Returns about how many operations precede the first turn of a request that is added now. */
    long getRoundOperationCount() {
        return roundOperationCount;
    }

    void addRequest(PendingRequest request) {
        requests.addLast(request);
        roundOperationCount += getTurnOperationCount(request);
    }

    /** Takes the operations of the next slice; none if every request has timed out. */
    Deque<Item> takeSlice(long nanoTime) {
        Deque<Item> items = new ArrayDeque<>();
        int sliceBytes = 0;
        while (!requests.isEmpty() && hasRoom(items, sliceBytes)) {
            PendingRequest request = requests.removeFirst();
            roundOperationCount -= getTurnOperationCount(request);
            while (request.getUntakenCount() > 0 && nanoTime - request.getArrivalNanos() > timeoutNanos) {
                onTimeout.accept(request.takeItem());
            }
            while (request.getUntakenCount() > 0 && hasRoom(items, sliceBytes)) {
                items.addLast(request.takeItem());
                sliceBytes += items.getLast().getOperation().body().length;
            }
            if (request.getUntakenCount() > 0) {
                addRequest(request);
            }
        }
        return items;
    }

    private static boolean hasRoom(Deque<Item> items, int sliceBytes) {
        return items.size() < MAX_SLICE_OPERATION_COUNT && sliceBytes < MAX_SLICE_BYTES;
    }

    private static int getTurnOperationCount(PendingRequest request) {
        return Math.min(request.getUntakenCount(), MAX_SLICE_OPERATION_COUNT);
    }
}
