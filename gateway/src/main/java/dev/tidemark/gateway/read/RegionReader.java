package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.protocol.shard.ShardGetRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs reads at the region's read point. Thread-safe and non-blocking. */
public interface RegionReader {
    /**
     * Runs {@code operation} at a read point that meets {@code demand} and is no older than that of any read that
     * finished before this call. The operation may run more than once, so it has no side effects. The future fails,
     * with status 503, only if no read point can be obtained. Cancelling it stops further attempts.
     */
    <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation);

    /**
     * As {@link #read}, for an operation that returns documents or values of them. Its result is status 503 at a point within a write
     * hold, which lacks writes that this region may have served. {@code models/held_reads.pml} checks this.
     */
    default <T> CompletableFuture<ReadResult<T>> readDocuments(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
        return read(
                demand,
                session -> session.getCatalog().writeHold() == null
                        ? operation.apply(session)
                        : CompletableFuture.failedFuture(ApiException.unavailable(ReadPoint.WRITE_HOLD_REASON)));
    }

    /** Returns whether every shard of {@code indexName}, or of all indexes if that is null, answers one lookup without ids. An index that does not exist has no shards. */
    default CompletableFuture<Boolean> probeShards(@Nullable String indexName) {
        return read(FreshnessDemand.NONE, session -> {
                    Catalog catalog = session.getCatalog();
                    List<ShardId> shards = (indexName == null
                                    ? catalog.indexes().stream()
                                    : catalog.findIndex(indexName).stream())
                            .flatMap(index -> index.listShards(session.getActiveGeneration(index)).stream())
                            .toList();
                    return session.scatter(
                                    shards, true, nodeShards -> createEmptyLookup(session.getWatermark(), nodeShards))
                            .handle((_, failure) -> failure == null);
                })
                .thenApply(result -> result instanceof ReadResult.Success<Boolean> success && success.value());
    }

    static ShardGetRequest createEmptyLookup(long watermark, List<ShardId> shards) {
        return new ShardGetRequest(
                watermark,
                shards.stream()
                        .map(shard -> new ShardGetRequest.ShardIds(shard, List.of()))
                        .toList());
    }

    /** Returns a relay's recent view of the region, unless no relay has answered within the last second. */
    Optional<RegionStatus> findRegionStatus();
}
