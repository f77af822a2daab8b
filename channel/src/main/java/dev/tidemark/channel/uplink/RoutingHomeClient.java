package dev.tidemark.channel.uplink;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.net.NoRouteToHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Finds the leader by following the log nodes' hints, and avoids the nodes that are not responsive. Thread-safe. */
public final class RoutingHomeClient implements HomeClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(25);

    /** A request that cannot be resent outlasts a short pause of the leader, such as a garbage collection. */
    private static final Duration WRITE_HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);

    /** With the time that the heartbeats take to notice, this is about one election. */
    private static final Duration RESEND_HEARTBEAT_TIMEOUT = Duration.ofMillis(300);

    /** No heartbeat covers the later hops of a routed call, so one that takes this long is accompanied by probes. */
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(700);

    /**
     * While no leader is known, at most one request that cannot be resent leaves per interval. Retrying every waiting
     * write would fill the log nodes' network and CPU just when a new leader needs them (journal/failover.md).
     */
    private static final long DISCOVERY_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    /** A minority of the log nodes may still include the leader, or have a way to it. */
    private static final int MAX_ISOLATED_ATTEMPT_COUNT = 3;

    private final RoleContext context;
    private final AtomicLong lastDiscoveryNanos;
    private volatile String presumedLeader = "";
    private final LeaderProber prober;

    /** The way through a follower to a leader that is not responsive directly. */
    private volatile @Nullable Address followerRoute;

    private volatile @Nullable Long unreachableSinceNanos;
    private volatile boolean leaderUnknown;
    private volatile List<String> routeToHome = List.of();

    public RoutingHomeClient(RoleContext context) {
        this.context = context;
        prober = new LeaderProber(context);
        lastDiscoveryNanos = new AtomicLong(context.loop().getNanoTime() - DISCOVERY_INTERVAL_NANOS);
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        return callLeader(lane, request, idempotent, timeout, () -> {});
    }

    @Override
    public <R> CompletableFuture<R> callLeader(
            Lane lane, Request<R> request, boolean idempotent, Duration timeout, Runnable authorization) {
        Call<R> call = new Call<>(lane, request, idempotent, timeout, authorization);
        call.startAttempt();
        return call.result;
    }

    @Override
    public void setRouteToHome(List<String> via) {
        routeToHome = List.copyOf(via);
    }

    @Override
    public void restartRouteTimeout() {
        unreachableSinceNanos = null;
    }

    /** Returns the presumed leader or the next responsive log node, or null if there is no way to any. */
    private @Nullable Address selectTarget() {
        String leader = presumedLeader;
        List<String> logNodes = listCandidates(leader);
        int first = Math.max(0, logNodes.indexOf(leader));
        List<String> via = routeToHome;
        for (int i = 0; i < logNodes.size(); i++) {
            String node = logNodes.get((first + i) % logNodes.size());
            if (context.endpoint().isResponsive(node)) {
                return new Address(node, Role.LOG);
            }
            // The relays have a route only while the leader is not among the log nodes that they reach.
            if (!via.isEmpty()) {
                return new Address(node, Role.LOG, via);
            }
            Address route = followerRoute;
            if (route != null && route.node().equals(node)) {
                return route;
            }
        }
        return null;
    }

    /** Returns the log nodes, and {@code leader} even if it is drained or a spare: it leads until its removal from the Raft group begins. */
    private List<String> listCandidates(String leader) {
        Topology topology = context.getTopology();
        return topology.nodes().stream()
                .filter(node -> topology.servesAs(node, Role.LOG)
                        || (node.hasRole(Role.LOG) && node.name().equals(leader)))
                .map(NodeSpec::name)
                .toList();
    }

    /** Returns whether the log nodes that this node reaches know no leader and cannot elect one, as in a region that is cut off from the others. */
    private boolean isIsolatedWithMinority() {
        if (!leaderUnknown
                || !routeToHome.isEmpty()
                || context.getTopology().listLogRegions().size() == 1) {
            return false;
        }
        List<String> logNodes = context.getTopology().listLogNodes();
        // Either the replaced node or its successor is a member.
        int memberCount =
                logNodes.size() - (context.getTopology().findReplacedLogNode().isPresent() ? 1 : 0);
        return 2 * logNodes.stream().filter(context.endpoint()::isResponsive).count() <= memberCount;
    }

    /** Returns whether the calls of this client have found no way to a leader for the whole timeout. */
    private boolean recordMissingRoute() {
        long nowNanos = context.loop().getNanoTime();
        Long sinceNanos = unreachableSinceNanos;
        if (sinceNanos == null) {
            unreachableSinceNanos = nowNanos;
            return false;
        }
        return nowNanos - sinceNanos > context.loop().scaleTimeout(LivenessTimeouts.HOME_ROUTE_TIMEOUT.toNanos());
    }

    private boolean tryAdmitWrite() {
        if (!leaderUnknown) {
            return true;
        }
        long nowNanos = context.loop().getNanoTime();
        long previousNanos = lastDiscoveryNanos.get();
        return nowNanos - previousNanos >= DISCOVERY_INTERVAL_NANOS
                && lastDiscoveryNanos.compareAndSet(previousNanos, nowNanos);
    }

    private void skipNode(String node) {
        leaderUnknown = true;
        List<String> logNodes = context.getTopology().listLogNodes();
        presumedLeader = logNodes.get((logNodes.indexOf(node) + 1) % logNodes.size());
    }

    /** A caller's timeout may be shorter than the round trip of the route. */
    private void skipUnlessLeading(Address target) {
        prober.probeLeader(target).thenAccept(leads -> {
            if (!leads && target.equals(selectTarget())) {
                skipNode(target.node());
            }
        });
    }

    /** One request. At most one of its attempts is unsettled at a time. */
    private final class Call<R> {
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private final Lane lane;
        private final Request<R> request;
        private final boolean idempotent;
        private final Duration timeout;
        private final Runnable authorization;
        private final long deadlineNanos;
        private volatile boolean redirected;
        private int isolatedAttemptCount;

        Call(Lane lane, Request<R> request, boolean idempotent, Duration timeout, Runnable authorization) {
            this.authorization = authorization;
            this.lane = lane;
            this.request = request;
            this.idempotent = idempotent;
            this.timeout = timeout;
            this.deadlineNanos = context.loop().getNanoTime() + timeout.toNanos();
        }

        void startAttempt() {
            long remainingNanos = deadlineNanos - context.loop().getNanoTime();
            if (remainingNanos <= 0) {
                result.completeExceptionally(ApiException.unavailable(
                        "no leader of the home log answered within " + timeout.toMillis() + " ms"));
                return;
            }
            Address target = selectTarget();
            boolean admitted = target != null && (idempotent || tryAdmitWrite());
            if (target != null && !isIsolatedWithMinority()) {
                unreachableSinceNanos = null;
            } else if (recordMissingRoute() && (!admitted || ++isolatedAttemptCount > MAX_ISOLATED_ATTEMPT_COUNT)) {
                result.completeExceptionally(new ApiException(
                        503,
                        "unavailable_exception",
                        "home is unreachable from region [" + context.node().region() + "]"
                                + (target == null ? "" : ": no majority of the log nodes answers"),
                        new NoRouteToHostException()));
                return;
            }
            if (target == null || !admitted) {
                context.loop().schedule(RETRY_DELAY, this::startAttempt);
                return;
            }
            try {
                authorization.run();
            } catch (ApiException e) {
                result.completeExceptionally(e);
                return;
            }
            CompletableFuture<R> attempt = watchAttempt(
                    context.endpoint().call(target, lane, request, Duration.ofNanos(remainingNanos)), target);
            attempt.whenComplete((response, failure) -> {
                // A route that outlived its use would delay the next failover by the timeout of a probe.
                if (failure == null ? target.via().isEmpty() : target.equals(followerRoute)) {
                    followerRoute = null;
                }
                if (failure == null) {
                    presumedLeader = target.node();
                    leaderUnknown = false;
                    result.complete(response);
                } else {
                    handleFailure(target, Futures.unwrapFailure(failure));
                }
            });
        }

        private CompletableFuture<R> watchAttempt(CompletableFuture<R> attempt, Address target) {
            if (target.via().isEmpty()) {
                Duration heartbeatTimeout =
                        request instanceof Resendable ? RESEND_HEARTBEAT_TIMEOUT : WRITE_HEARTBEAT_TIMEOUT;
                return WatchedCall.watchNode(
                        context, target.node(), idempotent ? Duration.ZERO : heartbeatTimeout, attempt);
            }
            CompletableFuture<R> watched =
                    WatchedCall.watchNode(context, target.via().getFirst(), WRITE_HEARTBEAT_TIMEOUT, attempt);
            EventLoop.Timer timer = context.loop()
                    .schedulePeriodically(
                            PROBE_INTERVAL,
                            () -> prober.probeLeader(target).thenAccept(leads -> {
                                if (!leads) {
                                    watched.completeExceptionally(new CallException(
                                            "it does not answer as the leader through " + target.via(), true));
                                }
                            }));
            watched.whenComplete((_, _) -> timer.cancel());
            return watched;
        }

        private void handleFailure(Address target, Throwable failure) {
            String node = target.node();
            if (failure instanceof ApiException declined && declined.getStatus() == NOT_LEADER_STATUS) {
                followHint(node, declined.getReason());
            } else if (failure instanceof CallException lost) {
                if (target.via().isEmpty() || context.loop().getNanoTime() - deadlineNanos < 0) {
                    skipNode(node);
                } else {
                    skipUnlessLeading(target);
                }
                if (idempotent || !lost.isPossiblyDelivered()) {
                    context.loop().schedule(RETRY_DELAY, this::startAttempt);
                } else {
                    result.completeExceptionally(ApiException.unavailable(
                            "the outcome is unknown: log node [" + node + "] did not answer: " + lost.getMessage()));
                }
            } else {
                leaderUnknown = false;
                result.completeExceptionally(failure);
            }
        }

        /** Only the first hint is followed at once, because hints form cycles during an election. */
        private void followHint(String node, String hint) {
            if (listCandidates(hint).contains(hint)) {
                presumedLeader = hint;
                // A first hint to a responsive node is usually right.
                if (redirected || !context.endpoint().isResponsive(hint)) {
                    leaderUnknown = true;
                }
                // The probe keeps requests away from a leader that has failed, which the follower has yet to notice.
                if (!context.endpoint().isResponsive(hint) && context.endpoint().isResponsive(node)) {
                    Address route = new Address(hint, Role.LOG, List.of(node));
                    prober.probeLeader(route).thenAccept(leads -> {
                        if (leads) {
                            followerRoute = route;
                        }
                    });
                }
            } else {
                skipNode(node);
            }
            if (redirected) {
                context.loop().schedule(RETRY_DELAY, this::startAttempt);
            } else {
                redirected = true;
                startAttempt();
            }
        }
    }
}
