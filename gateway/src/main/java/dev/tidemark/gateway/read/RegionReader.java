package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.RegionStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs reads at the region's read point. Thread-safe and non-blocking. */
public interface RegionReader {
    /**
     * Runs {@code operation} at a read point that meets {@code demand} and is no older than that of any read that
     * finished before this call. The operation may run more than once, so it has no side effects. The future fails,
     * with status 503, only if no read point can be obtained. Cancelling it stops further attempts.
     */
    <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation);

    /** Returns a relay's recent view of the region, unless no relay has answered within the last second. */
    Optional<RegionStatus> findRegionStatus();
}
