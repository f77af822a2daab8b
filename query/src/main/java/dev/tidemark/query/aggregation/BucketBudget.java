package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;

/** Counts the buckets of one search against a setting. Not thread-safe. */
public final class BucketBudget {
    private final String settingKey;
    private final int maxCount;
    private long count;

    public BucketBudget(String settingKey, int maxCount) {
        this.settingKey = settingKey;
        this.maxCount = maxCount;
    }

    public BucketBudget createEmptyCopy() {
        return new BucketBudget(settingKey, maxCount);
    }

    public void addBuckets(long addedCount) {
        checkCapacity(addedCount);
        count += addedCount;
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
