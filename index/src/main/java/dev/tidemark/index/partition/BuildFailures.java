package dev.tidemark.index.partition;

import dev.tidemark.index.store.DiskSpaceException;
import dev.tidemark.mapping.StepLimitException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive failures of one node's builds for one shard.
 *
 * @param rebuildError the cause, if it is a document and must fail the rebuild
 * @param lackingBytes positive if the cause is too little disk space
 */
record BuildFailures(int count, long retryNanos, @Nullable String rebuildError, long lackingBytes) {
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration SPACE_RETRY_DELAY = Duration.ofSeconds(5);
    private static final int MAX_DOUBLING_COUNT = 8;

    /** The delay doubles, so it soon exceeds the time after which a replica without any source backfills from home. */
    static BuildFailures addFailure(@Nullable BuildFailures previous, Throwable cause, long nowNanos) {
        if (cause instanceof DiskSpaceException shortage) {
            return new BuildFailures(0, nowNanos + SPACE_RETRY_DELAY.toNanos(), null, shortage.getLackingBytes());
        }
        int count = previous == null ? 0 : previous.count();
        return new BuildFailures(
                count + 1,
                nowNanos + (MIN_RETRY_DELAY.toNanos() << Math.min(count, MAX_DOUBLING_COUNT)),
                cause instanceof StepLimitException ? cause.getMessage() : null,
                0);
    }
}
