package dev.tidemark.gateway.read;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.read.NodeLoad.Outcome;
import dev.tidemark.index.ShardViews;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one attempt of a read, with failover and hedging between replicas. Thread-safe.
 *
 * @param retry runs the read again, beside this attempt, when a call is slow and no other replica can take it
 */
record ScatterSession(
        RoleContext context,
        ReplicaRouter router,
        SlowCallMonitor monitor,
        long watermark,
        Catalog catalog,
        Runnable retry)
        implements ReadSession {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final int OVERLOADED_STATUS = 429;

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public Generation getActiveGeneration(IndexMetadata index) {
        return index.getActiveGeneration(context.node().region());
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
            List<ShardId> shards, Function<List<ShardId>, Request<R>> requestFactory) {
        return shards.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : scatterExcluding(Set.of(), shards, requestFactory);
    }

    @Override
    public <R> CompletableFuture<R> callNode(String node, Request<R> request) {
        return startCall(node, request, retry)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(classifyFailure(node, failure)));
    }

    private <R> CompletableFuture<List<NodeResponse<R>>> scatterExcluding(
            Set<String> excludedNodes, List<ShardId> shards, Function<List<ShardId>, Request<R>> requestFactory) {
        Map<String, List<ShardId>> assignment = router.assignShards(catalog, shards, excludedNodes);
        if (assignment.isEmpty()) {
            return CompletableFuture.failedFuture(new ReplicaUnavailableException("no replica of shards " + shards));
        }
        // A read that one node rejects has wasted the work of the others, so it is rejected before any call.
        long nowNanos = context.loop().getNanoTime();
        for (String node : excludedNodes.isEmpty() ? assignment.keySet() : Set.<String>of()) {
            if (router.getLoad(node).isSaturated(nowNanos)) {
                return CompletableFuture.failedFuture(ApiException.rejected("the search queue of node [" + node
                        + "] is near [search.queue_size], and no other replica has room"));
            }
        }
        CompletableFuture<List<NodeResponse<R>>> gathered = CompletableFuture.completedFuture(List.of());
        for (Map.Entry<String, List<ShardId>> entry : assignment.entrySet()) {
            GroupCall<R> call = new GroupCall<>(this, entry.getKey(), entry.getValue(), excludedNodes, requestFactory);
            gathered = gathered.thenCombine(call.start(), (earlier, later) -> {
                List<NodeResponse<R>> responses = new ArrayList<>(earlier);
                responses.addAll(later);
                return responses;
            });
        }
        if (excludedNodes.isEmpty()) {
            router.assignProbes(assignment)
                    .forEach((node, probedShards) -> startCall(node, requestFactory.apply(probedShards), null));
        }
        return gathered;
    }

    private <R> CompletableFuture<R> startCall(String node, Request<R> request, @Nullable Runnable hedge) {
        NodeLoad load = router.getLoad(node);
        long startNanos = context.loop().getNanoTime();
        load.startCall(startNanos);
        CompletableFuture<R> response = context.endpoint()
                .call(new Address(node, Role.INDEX), Lane.REQUEST, request, CALL_TIMEOUT)
                .copy();
        monitor.watchCall(node, response, hedge);
        return response.whenComplete(
                (_, failure) -> load.finishCall(startNanos, context.loop().getNanoTime(), classifyOutcome(failure)));
    }

    private static Outcome classifyOutcome(@Nullable Throwable failure) {
        if (failure != null && Futures.unwrapFailure(failure) instanceof ApiException error) {
            return error.getStatus() == OVERLOADED_STATUS ? Outcome.REJECTED : Outcome.ANSWERED;
        }
        return failure == null ? Outcome.ANSWERED : Outcome.LOST;
    }

    /** Returns the {@link ApiException} that every replica would give, or else a failure of this node only. */
    private static RuntimeException classifyFailure(String node, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof ApiException error
                && error.getStatus() != ShardViews.TICK_NOT_HELD_STATUS
                && error.getStatus() != 503) {
            return error;
        }
        return new ReplicaUnavailableException("node [" + node + "]: " + cause.getMessage());
    }

    /** The call for one node's shards, and at most one alternative on other nodes. The first success wins. */
    private static final class GroupCall<R> {
        private final ScatterSession session;
        private final String node;
        private final List<ShardId> shards;
        private final Set<String> excludedNodes;
        private final Function<List<ShardId>, Request<R>> requestFactory;
        private final CompletableFuture<List<NodeResponse<R>>> result = new CompletableFuture<>();
        private final CompletableFuture<Void> alternativeFinished = new CompletableFuture<>();
        private final AtomicBoolean alternativeStarted = new AtomicBoolean();

        GroupCall(
                ScatterSession session,
                String node,
                List<ShardId> shards,
                Set<String> excludedNodes,
                Function<List<ShardId>, Request<R>> requestFactory) {
            this.session = session;
            this.node = node;
            this.shards = shards;
            this.excludedNodes = excludedNodes;
            this.requestFactory = requestFactory;
        }

        CompletableFuture<List<NodeResponse<R>>> start() {
            session.startCall(node, requestFactory.apply(shards), this::startAlternative)
                    .whenComplete((response, failure) -> {
                        if (failure == null) {
                            result.complete(List.of(new NodeResponse<>(node, shards, response)));
                            return;
                        }
                        RuntimeException error = classifyFailure(node, failure);
                        if (error instanceof ApiException apiError && !isSpecificToNode(apiError)) {
                            result.completeExceptionally(error);
                        } else {
                            startAlternative();
                            alternativeFinished.thenRun(() -> result.completeExceptionally(error));
                        }
                    });
            return result;
        }

        private static boolean isSpecificToNode(ApiException error) {
            return error.getStatus() == OVERLOADED_STATUS || error.getStatus() == 500;
        }

        private void startAlternative() {
            if (!alternativeStarted.compareAndSet(false, true)) {
                return;
            }
            Set<String> excluded = new HashSet<>(excludedNodes);
            excluded.add(node);
            boolean replicated = !excludedNodes.isEmpty()
                    || !session.router
                            .assignShards(session.catalog, shards, excluded)
                            .isEmpty();
            session.scatterExcluding(excluded, shards, requestFactory).whenComplete((responses, failure) -> {
                if (failure == null) {
                    result.complete(responses);
                }
                alternativeFinished.complete(null);
                if (replicated && !result.isDone() && classifyOutcome(failure) != Outcome.REJECTED) {
                    retryAtNewerPoint();
                }
            });
        }

        /**
         * Only this slow node may hold the tick. The other replicas skip ticks when busy, and may hold the next one.
         */
        private void retryAtNewerPoint() {
            if (session.context.endpoint().isResponsive(node)) {
                session.retry.run();
            } else {
                result.completeExceptionally(new ReplicaUnavailableException("node [" + node + "] is not responding"));
            }
        }
    }
}
