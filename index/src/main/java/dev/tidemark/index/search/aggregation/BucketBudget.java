package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.ApiException;
import java.util.function.LongConsumer;

/** Counts the buckets of one search against a setting. Not thread-safe. */
final class BucketBudget {
    private final String settingKey;
    private final int maxCount;
    private final LongConsumer onBucketsAdded;
    private long count;

    BucketBudget(String settingKey, int maxCount, LongConsumer onBucketsAdded) {
        this.onBucketsAdded = onBucketsAdded;
        this.settingKey = settingKey;
        this.maxCount = maxCount;
    }

    void addBuckets(long addedCount) {
        checkCapacity(addedCount);
        count += addedCount;
        onBucketsAdded.accept(addedCount);
    }

    void checkCapacity(long addedCount) {
        if (addedCount > maxCount - count) {
            throw new ApiException(
                    400,
                    "too_many_buckets_exception",
                    "the aggregations need more buckets than [" + settingKey + "] of " + maxCount);
        }
    }
}
