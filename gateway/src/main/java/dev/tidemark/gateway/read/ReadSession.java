package dev.tidemark.gateway.read;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One attempt of a read, at one read point. Thread-safe. */
public interface ReadSession {
    /** The response of {@code node} for {@code shards}. */
    record NodeResponse<R>(String node, List<ShardId> shards, R response) {}

    /** A request that only {@code node} can answer for {@code shards}. */
    record NodeRequest<R>(String node, List<ShardId> shards, Request<R> request) {}

    /** Returns the tick at which every shard must answer. */
    long getWatermark();

    Catalog getCatalog();

    Generation getActiveGeneration(IndexMetadata index);

    /** Returns the nodes that the relays last reported as holders of {@code shard}. The source of a move is no longer in the placement. */
    List<String> listReportedHolders(ShardId shard);

    /**
     * Chooses a replica of each of {@code shards}, sends one request per node, and fails over or hedges to other
     * replicas. Each shard is in exactly one of the responses.
     *
     * @param laterRound whether index nodes have already worked for this read, which the gateway then does not refuse
     */
    <R> CompletableFuture<List<NodeResponse<R>>> scatter(
            List<ShardId> shards,
            boolean laterRound,
            Function<List<ShardId>, Request<R>> requestFactory,
            RoundLimits<R> limits);

    /** For requests with small responses. Only the timeout of a call applies. */
    default <R> CompletableFuture<List<NodeResponse<R>>> scatter(
            List<ShardId> shards, boolean laterRound, Function<List<ShardId>, Request<R>> requestFactory) {
        return scatter(shards, laterRound, requestFactory, RoundLimits.createUnlimited());
    }

    /**
     * Sends a later round to nodes that have answered. If one fails or is slow, other replicas of its shards get the
     * requests of {@code replacementFactory}.
     */
    <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
            List<NodeRequest<R>> requests,
            Function<List<ShardId>, Request<R>> replacementFactory,
            RoundLimits<R> limits);
}
