package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.ObservedPoint;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.read.ReadSession.NodeRequest;
import dev.tidemark.gateway.read.ReadSession.NodeResponse;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The read point of one batch of reads, and the means to call its replicas. Thread-safe. */
record ScatterSession(
        RoleContext context,
        ReplicaRouter router,
        ReadGroup group,
        HedgeTimer hedgeTimer,
        RetryBudget retryBudget,
        ReadMetrics metrics,
        ObservedPoint point,
        Catalog catalog)
        implements ReadSession {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    @Override
    public long getWatermark() {
        return point.tick().seqNo();
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public List<String> listReportedHolders(ShardId shard) {
        return router.listReportedHolders(shard);
    }

    @Override
    public Generation getActiveGeneration(IndexMetadata index) {
        return index.getActiveGeneration(context.node().region());
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
            List<ShardId> shards,
            boolean laterRound,
            Function<List<ShardId>, Request<R>> requestFactory,
            RoundLimits<R> limits) {
        if (shards.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        long nowNanos = context.loop().getNanoTime();
        ReadGroup.Route route = (laterRound ? new ReadGroup() : group).routeRead(this, shards, nowNanos);
        List<ReplicaRouter.Assignment> assignments = route.assignments();
        if (assignments.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new ReplicaUnavailableException("no responsive replica of shards " + shards));
        }
        // A read that one node rejects has wasted the work of the others, so it is rejected before any call.
        for (ReplicaRouter.Assignment assignment : assignments) {
            if (!laterRound && !assignment.node().checkCallLimit(nowNanos)) {
                return CompletableFuture.failedFuture(
                        ApiException.rejected("node [" + assignment.node().getName()
                                + "] is overloaded with searches, and no other replica has room"));
            }
        }
        CompletableFuture<List<NodeResponse<R>>> responses = new ScatterRound<>(
                        this, assignments, requestFactory, limits)
                .start(index -> requestFactory.apply(assignments.get(index).shards()));
        if (!laterRound) {
            responses = responses.thenApply(answers -> {
                long durationNanos = context.loop().getNanoTime() - nowNanos;
                answers.forEach(answer -> router.getLoad(answer.node()).observeFirstRound(durationNanos));
                return answers;
            });
            route.probes().forEach(probe -> sendRequest(probe.node(), requestFactory.apply(probe.shards())));
        }
        return ReadMetrics.timeFuture(
                context.loop(), laterRound ? metrics.laterRound() : metrics.firstRound(), responses);
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
            List<NodeRequest<R>> requests,
            Function<List<ShardId>, Request<R>> replacementFactory,
            RoundLimits<R> limits) {
        List<ReplicaRouter.Assignment> assignments = requests.stream()
                .map(request -> new ReplicaRouter.Assignment(router.getLoad(request.node()), request.shards()))
                .toList();
        return ReadMetrics.timeFuture(
                context.loop(),
                metrics.laterRound(),
                new ScatterRound<>(this, assignments, replacementFactory, limits)
                        .start(index -> requests.get(index).request()));
    }

    <R> CompletableFuture<R> sendRequest(NodeLoad node, Request<R> request) {
        long startNanos = context.loop().getNanoTime();
        node.startCall(startNanos);
        return context.endpoint()
                .call(new Address(node.getName(), Role.INDEX), Lane.REQUEST, request, CALL_TIMEOUT)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.unwrapFailure(failure) instanceof CallException lost && lost.isResponseDropped()
                                ? ApiException.rejected(
                                        "node [" + node.getName() + "] is overloaded: " + lost.getMessage())
                                : failure))
                .whenComplete((_, failure) -> {
                    long nowNanos = context.loop().getNanoTime();
                    node.finishCall(startNanos, nowNanos, NodeLoad.classifyOutcome(failure));
                    metrics.call().record(nowNanos - startNanos, TimeUnit.NANOSECONDS);
                    if (failure == null) {
                        retryBudget.recordResponse();
                    }
                });
    }
}
