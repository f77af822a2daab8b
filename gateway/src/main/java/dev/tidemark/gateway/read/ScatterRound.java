package dev.tidemark.gateway.read;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.gateway.read.ReadSession.NodeResponse;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The calls that obtain one response for each of some shards, at one read point. A call that fails or is overdue is
 * replaced, once, by calls to replicas that have not been called for its shards; whichever side answers first counts.
 * The round fails as soon as a shard is left with only failed calls, or with calls to unresponsive nodes. Thread-safe.
 */
final class ScatterRound<R> {
    private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(50).toNanos();
    private static final int OVERLOADED_STATUS = 429;

    /** Of some shards. The progress of several calls is the last of theirs in this order. */
    private enum Progress {
        ANSWERED,
        PENDING,
        FAILED
    }

    private final class Call {
        final NodeLoad node;
        final List<ShardId> shards;
        /** The nodes of this call and of the calls that it replaces. */
        final List<NodeLoad> calledNodes;

        final long startNanos;
        List<Call> replacements = List.of();

        /** Follows a search for a hedge that found no replica, so that an overload does not repeat it at every sweep. */
        long nextHedgeNanos;

        @Nullable
        R response;

        @Nullable
        RuntimeException failure;

        Call(ReplicaRouter.Assignment assignment, List<NodeLoad> replacedNodes, long nowNanos) {
            node = assignment.node();
            shards = assignment.shards();
            calledNodes = new ArrayList<>(replacedNodes);
            calledNodes.add(node);
            startNanos = nowNanos;
            nextHedgeNanos = nowNanos;
        }
    }

    /** One evaluation of the calls under the lock. Its effects run after the lock is released. */
    private final class Evaluation {
        final long nowNanos = context.loop().getNanoTime();
        final List<Call> unsentCalls = new ArrayList<>();
        final List<NodeResponse<R>> responses = new ArrayList<>();

        @Nullable
        RuntimeException failure;
    }

    private final ScatterSession session;
    private final RoleContext context;
    private final Function<List<ShardId>, Request<R>> replacementFactory;
    private final CompletableFuture<List<NodeResponse<R>>> result = new CompletableFuture<>();
    private final List<Call> calls;
    private final RoundLimits<R> limits;

    /** Cleared at the end, so that a call that outlasts the round keeps no response reachable. */
    private final Map<Object, BiConsumer<R, Throwable>> handlersByCall = new ConcurrentHashMap<>(4);

    ScatterRound(
            ScatterSession session,
            List<ReplicaRouter.Assignment> assignments,
            Function<List<ShardId>, Request<R>> replacementFactory,
            RoundLimits<R> limits) {
        this.limits = limits;
        this.session = session;
        this.replacementFactory = replacementFactory;
        context = session.context();
        calls = createCalls(assignments, List.of(), context.loop().getNanoTime());
    }

    /** {@code firstRequests} returns the request for the assignment with a given index. */
    CompletableFuture<List<NodeResponse<R>>> start(IntFunction<Request<R>> firstRequests) {
        for (int index = 0; index < calls.size(); index++) {
            sendCall(calls.get(index), firstRequests.apply(index));
        }
        result.whenComplete((_, _) -> handlersByCall.clear());
        session.hedgeTimer().watchRound(this);
        return result;
    }

    boolean isFinished() {
        return result.isDone();
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - calls.getFirst().startNanos >= HEDGE_DELAY_NANOS;
    }

    private List<Call> createCalls(
            List<ReplicaRouter.Assignment> assignments, List<NodeLoad> replacedNodes, long nowNanos) {
        List<Call> created = new ArrayList<>(assignments.size());
        assignments.forEach(assignment -> created.add(new Call(assignment, replacedNodes, nowNanos)));
        return created;
    }

    private void sendCall(Call call, Request<R> request) {
        Object key = new Object();
        Map<Object, BiConsumer<R, Throwable>> handlers = handlersByCall;
        handlers.put(key, (response, failure) -> recordOutcome(call, response, failure));
        session.sendRequest(call.node, request)
                .whenComplete((response, failure) ->
                        handlers.getOrDefault(key, (_, _) -> {}).accept(response, failure));
    }

    private void recordOutcome(Call call, R response, @Nullable Throwable failure) {
        if (failure == null && !passesLimit(() -> limits.reserveResponse(response))) {
            return;
        }
        synchronized (this) {
            call.response = response;
            call.failure = failure == null ? null : classifyFailure(call.node, failure);
        }
        advanceCalls();
    }

    /** Fails the round if {@code check} throws. */
    private boolean passesLimit(Runnable check) {
        try {
            check.run();
            return true;
        } catch (ApiException e) {
            result.completeExceptionally(e);
            return false;
        }
    }

    /** Returns an {@link ApiException} for the client, unless another read point or a later attempt may succeed. */
    private static RuntimeException classifyFailure(NodeLoad node, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return cause instanceof ApiException error
                        && error.getStatus() != ShardSearchRequest.TICK_NOT_HELD_STATUS
                        && error.getStatus() != 503
                ? error
                : new ReplicaUnavailableException("node [" + node.getName() + "]: " + cause.getMessage());
    }

    /** Runs after each response or failure, and periodically while the round is overdue. */
    void advanceCalls() {
        if (result.isDone() || !passesLimit(limits::checkDeadline)) {
            return;
        }
        Evaluation evaluation = new Evaluation();
        Progress progress;
        synchronized (this) {
            progress = evaluateCalls(calls, evaluation);
        }
        switch (progress) {
            case ANSWERED -> result.complete(evaluation.responses);
            case PENDING ->
                evaluation.unsentCalls.forEach(call -> sendCall(call, replacementFactory.apply(call.shards)));
            case FAILED -> result.completeExceptionally(Objects.requireNonNull(evaluation.failure));
        }
    }

    /** Adds responses to {@code evaluation} only if all shards of {@code group} are answered. */
    private Progress evaluateCalls(List<Call> group, Evaluation evaluation) {
        int responseCount = evaluation.responses.size();
        Progress progress = Progress.ANSWERED;
        for (int i = 0; i < group.size() && progress != Progress.FAILED; i++) {
            Progress callProgress = evaluateCall(group.get(i), evaluation);
            progress = callProgress == Progress.ANSWERED ? progress : callProgress;
        }
        if (progress != Progress.ANSWERED) {
            evaluation
                    .responses
                    .subList(responseCount, evaluation.responses.size())
                    .clear();
        }
        return progress;
    }

    private Progress evaluateCall(Call call, Evaluation evaluation) {
        if (call.response != null) {
            evaluation.responses.add(new NodeResponse<>(call.node.getName(), call.shards, call.response));
            return Progress.ANSWERED;
        }
        RuntimeException failure = call.failure;
        if (failure == null && evaluation.nowNanos - call.startNanos < HEDGE_DELAY_NANOS) {
            return Progress.PENDING;
        }
        if (failure == null && session.router().canAvoidUnresponsiveNode(session, call.node, call.shards)) {
            failure = new ReplicaUnavailableException("node [" + call.node.getName() + "] is not responding");
        }
        if (call.replacements.isEmpty()) {
            call.replacements = createCalls(
                    assignReplacements(call, failure, evaluation.nowNanos), call.calledNodes, evaluation.nowNanos);
            evaluation.unsentCalls.addAll(call.replacements);
        }
        evaluation.failure = null;
        Progress progress =
                call.replacements.isEmpty() ? Progress.FAILED : evaluateCalls(call.replacements, evaluation);
        if (progress != Progress.FAILED) {
            return progress;
        }
        // A 429 or 500 of a replacement ends the read, which would otherwise repeat it until the deadline.
        if (!(evaluation.failure instanceof ApiException)) {
            evaluation.failure = failure;
        }
        return failure == null ? Progress.PENDING : Progress.FAILED;
    }

    /** A hedge, for which {@code failure} is null, and a retry after a 429 add load, so they need the retry budget. */
    private List<ReplicaRouter.Assignment> assignReplacements(
            Call call, @Nullable RuntimeException failure, long nowNanos) {
        int status = failure instanceof ApiException error ? error.getStatus() : 0;
        boolean failsOnEveryReplica = status != 0 && status != OVERLOADED_STATUS && status != 500;
        boolean addsLoad = failure == null || status == OVERLOADED_STATUS;
        if (failsOnEveryReplica
                || (addsLoad && session.retryBudget().isEmpty())
                || (failure == null && nowNanos - call.nextHedgeNanos < 0)) {
            return List.of();
        }
        List<ReplicaRouter.Assignment> assignments =
                session.router().assignShards(session, call.shards, call.calledNodes);
        if (failure == null
                && (assignments.isEmpty()
                        || assignments.stream()
                                .anyMatch(assignment -> assignment.node().isOverloaded(nowNanos)))) {
            call.nextHedgeNanos = nowNanos + 2 * HEDGE_DELAY_NANOS;
            return List.of();
        }
        if (addsLoad) {
            session.retryBudget().chargeCalls(assignments.size());
        }
        session.metrics().replacementCalls().increment(assignments.size());
        return assignments;
    }
}
