package dev.tidemark.gateway.read;

import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reports an unavailable shard as an error of the API, which a read of several items can assign to one of them. */
record LastAttemptSession(ReadSession delegate) implements ReadSession {
    @Override
    public long getWatermark() {
        return delegate.getWatermark();
    }

    @Override
    public Catalog getCatalog() {
        return delegate.getCatalog();
    }

    @Override
    public List<String> listReportedHolders(ShardId shard) {
        return delegate.listReportedHolders(shard);
    }

    @Override
    public Generation getActiveGeneration(IndexMetadata index) {
        return delegate.getActiveGeneration(index);
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
            List<ShardId> shards,
            boolean laterRound,
            Function<List<ShardId>, Request<R>> requestFactory,
            RoundLimits<R> limits) {
        return convertFailure(delegate.scatter(shards, laterRound, requestFactory, limits));
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
            List<NodeRequest<R>> requests,
            Function<List<ShardId>, Request<R>> replacementFactory,
            RoundLimits<R> limits) {
        return convertFailure(delegate.callNodes(requests, replacementFactory, limits));
    }

    private <T> CompletableFuture<T> convertFailure(CompletableFuture<T> responses) {
        return responses.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                Futures.unwrapFailure(failure) instanceof ReplicaUnavailableException unavailable
                        ? unavailable.toApiException(getWatermark())
                        : failure));
    }
}
