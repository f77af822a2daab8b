package dev.tidemark.home.sequencer;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The requests that wait outside the queues until a condition holds, or they are cancelled or overdue. Confined to the event loop. */
final class SuspendedRequests {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final EventLoop loop;
    private final Duration queueTimeout;
    private final Consumer<PendingRequest> resumer;
    private final Map<PendingRequest, BooleanSupplier> conditionsByRequest = new LinkedHashMap<>();
    private boolean pollScheduled;
    private boolean checkScheduled;

    SuspendedRequests(EventLoop loop, Duration queueTimeout, Consumer<PendingRequest> resumer) {
        this.loop = loop;
        this.queueTimeout = queueTimeout;
        this.resumer = resumer;
    }

    void addRequest(PendingRequest request, BooleanSupplier condition) {
        conditionsByRequest.put(request, condition);
        schedulePoll();
    }

    /** Checks the conditions after the current task, which may be the serial step, instead of at the next poll. */
    void scheduleCheck() {
        if (!checkScheduled && !conditionsByRequest.isEmpty()) {
            checkScheduled = true;
            loop.execute(() -> {
                checkScheduled = false;
                resumeRequests();
            });
        }
    }

    void discardRequests() {
        conditionsByRequest.clear();
    }

    private void schedulePoll() {
        if (!pollScheduled && !conditionsByRequest.isEmpty()) {
            pollScheduled = true;
            loop.schedule(POLL_INTERVAL, () -> {
                pollScheduled = false;
                resumeRequests();
                schedulePoll();
            });
        }
    }

    /** Resumes them in the order of their arrival, so that fewer overtake each other. */
    private void resumeRequests() {
        long nowNanos = loop.getNanoTime();
        List<PendingRequest> requests = conditionsByRequest.entrySet().stream()
                .filter(entry -> entry.getValue().getAsBoolean()
                        || entry.getKey().isCancelled()
                        || entry.getKey().isOverdue(nowNanos, queueTimeout))
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingLong(PendingRequest::getArrivalNanos))
                .toList();
        for (PendingRequest request : requests) {
            conditionsByRequest.remove(request);
            resumer.accept(request);
        }
    }
}
