package dev.tidemark.gateway.read;

import java.util.concurrent.atomic.AtomicInteger;

/** Limits a gateway's hedges and retries to a share of its answered calls, so that they amplify no overload. Thread-safe. */
final class RetryBudget {
    private static final int ANSWERS_PER_RETRY = 20;
    private static final int MAX_RETRY_COUNT = 200;

    private final AtomicInteger answerCount = new AtomicInteger(MAX_RETRY_COUNT * ANSWERS_PER_RETRY);

    void recordResponse() {
        if (answerCount.get() < MAX_RETRY_COUNT * ANSWERS_PER_RETRY) {
            answerCount.incrementAndGet();
        }
    }

    boolean isEmpty() {
        return answerCount.get() < ANSWERS_PER_RETRY;
    }

    /** May overdraw the budget. */
    void chargeCalls(int callCount) {
        answerCount.addAndGet(-callCount * ANSWERS_PER_RETRY);
    }
}
