package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.config.Settings;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class FetchBudgetTest {
    private static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);

    private final Semaphore permits = new Semaphore(1);

    @Test
    void largeAggregationWaitsForThePermitOfALargeFetch() {
        CompletableFuture<Void> aggregation;
        try (FetchBudget fetch = new FetchBudget(LIMITS, permits)) {
            fetch.addBytes(2 << 20);
            aggregation = CompletableFuture.runAsync(() -> collectBuckets(100_000), Thread::startVirtualThread);
            await().until(permits::hasQueuedThreads);
            collectBuckets(5_000);
            assertThat(aggregation).isNotDone();
        }
        aggregation.join();
        assertThat(permits.availablePermits()).isOne();
    }

    @Test
    void readWithManyBucketsAndManyBytesTakesOnePermit() {
        permits.release();
        try (FetchBudget budget = new FetchBudget(LIMITS, permits)) {
            budget.addBuckets(100_000);
            budget.addBytes(2 << 20);
            assertThat(permits.availablePermits()).isOne();
        }
        assertThat(permits.availablePermits()).isEqualTo(2);
    }

    private void collectBuckets(int bucketCount) {
        try (FetchBudget budget = new FetchBudget(LIMITS, permits)) {
            for (int i = 0; i < bucketCount; i++) {
                budget.addBuckets(1);
            }
        }
    }
}
