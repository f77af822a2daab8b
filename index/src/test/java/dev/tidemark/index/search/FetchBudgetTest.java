package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.search.FetchBudget.PermitPendingException;
import dev.tidemark.query.SearchLimits;
import org.junit.jupiter.api.Test;

class FetchBudgetTest {
    private static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);
    private static final long SHARE_BYTES = FetchBudget.computeShareBytes(LIMITS);

    private final MemoryAccount permits = createPermits(1);

    @Test
    void largeAggregationWaitsForThePermitOfALargeFetch() {
        try (FetchBudget aggregation = new FetchBudget(LIMITS, permits, HeapPressure.PROCESS)) {
            PermitPendingException pending;
            try (FetchBudget fetch = new FetchBudget(LIMITS, permits, HeapPressure.PROCESS)) {
                fetch.addBytes(2 << 20);
                aggregation.addBuckets(5_000);
                pending = catchThrowableOfType(PermitPendingException.class, () -> aggregation.addBuckets(95_000));
                assertThat(pending.permit).isNotDone();
            }
            assertThat(pending.permit).isDone();
            aggregation.startAttempt();
            aggregation.addBuckets(100_000);
        }
        assertFreePermitCount(permits, 1);
    }

    @Test
    void readWithManyBucketsAndManyBytesTakesOnePermit() {
        MemoryAccount twoPermits = createPermits(2);
        try (FetchBudget budget = new FetchBudget(LIMITS, twoPermits, HeapPressure.PROCESS)) {
            budget.addBuckets(100_000);
            budget.addBytes(2 << 20);
            budget.addWorkingBytes(8 << 20);
            assertFreePermitCount(twoPermits, 1);
        }
        assertFreePermitCount(twoPermits, 2);
    }

    @Test
    void largeReadEndsAtItsNextDeadlineCheckOnceADocumentNeedsTheHeap() {
        HeapPressure pressure = new HeapPressure(512 << 20, () -> 0);
        try (ThreadEventLoop loop = new ThreadEventLoop("fetch-budget");
                FetchBudget budget = new FetchBudget(LIMITS, permits, pressure)) {
            SearchDeadline deadline = new SearchDeadline(loop, LIMITS.timeout());
            deadline.setBudget(budget);
            pressure.addDocumentBytes(100 << 20);
            assertThatCode(deadline::throwIfExpired).doesNotThrowAnyException();
            pressure.addDocumentBytes(-(100 << 20));
            budget.reserveBody(1 << 20);
            assertFreePermitCount(permits, 0);

            pressure.addDocumentBytes(100 << 20);

            assertThat(catchThrowableOfType(ApiException.class, deadline::throwIfExpired)
                            .getStatus())
                    .isEqualTo(429);
        }
        assertFreePermitCount(permits, 1);
    }

    @Test
    void boundsTheWaitingReads() {
        for (int i = 0; i <= FetchBudget.MAX_WAITING_COUNT; i++) {
            var _ = permits.reserveMemory(SHARE_BYTES);
        }
        try (FetchBudget budget = new FetchBudget(LIMITS, permits, HeapPressure.PROCESS)) {
            assertThat(catchThrowableOfType(ApiException.class, () -> budget.addBytes(2 << 20))
                            .getStatus())
                    .isEqualTo(429);
        }
    }

    private static MemoryAccount createPermits(int permitCount) {
        return MemoryAccount.createStandalone(MemoryPool.LARGE_READS, permitCount * SHARE_BYTES);
    }

    private static void assertFreePermitCount(MemoryAccount permits, int expectedCount) {
        assertThat(permits.getLimitBytes() - permits.getUsedBytes()).isEqualTo(expectedCount * SHARE_BYTES);
    }
}
