package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads and raises the region's max-register. One exchange is in progress at a time, and the next one serves everyone
 * who asked meanwhile. Thread-safe.
 */
public final class ExchangeClient {
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

    /** Every exchange reaches every relay. This limits all gateways of a region to 10,000 exchanges a second. */
    private static final Duration GAP_PER_GATEWAY = Duration.ofNanos(100_000);

    /** What an exchange needs of a topology. Computing it scans every node of the cluster. */
    private record Members(Topology topology, List<String> relays, long gapNanos) {
        static Members ofRegion(Topology topology, String region) {
            return new Members(
                    topology,
                    topology.listVotingRelays(region),
                    topology.listNodes(region, Role.GATEWAY).size() * GAP_PER_GATEWAY.toNanos());
        }
    }

    private final RoleContext context;
    private final @Nullable Runnable epochListener;
    private long lastEpochId;
    private ObservedPoint lastPoint = new ObservedPoint(Tick.ZERO, null, Set.of());
    private long lastPointEpochId;
    private EpochTick nextCandidate = EpochTick.ZERO;
    private @Nullable CompletableFuture<ObservedPoint> nextResult;
    private boolean exchanging;
    private long nextStartNanoTime;
    private Members members;

    /** For a relay, which offers its last point in each exchange. */
    public ExchangeClient(RoleContext context) {
        this(context, null);
    }

    /**
     * With an {@code epochListener}, for a gateway, which can outlive the history of its region and so offers no point of its own. The
     * listener runs before the first result of another epoch, whose positions may repeat those of a lost history.
     */
    public ExchangeClient(RoleContext context, @Nullable Runnable epochListener) {
        this.epochListener = epochListener;
        this.context = context;
        nextStartNanoTime = context.loop().getNanoTime();
        members = Members.ofRegion(context.getTopology(), context.node().region());
    }

    /**
     * Returns the result of an exchange that begins after this call: a point no older than any that was returned, in
     * this region, before this call. Fails with status 503 if no majority answers.
     */
    public CompletableFuture<ObservedPoint> readAndAdvancePoint(Tick candidate) {
        return readAndAdvancePoint(new EpochTick(candidate, 0));
    }

    CompletableFuture<ObservedPoint> readAndAdvancePoint(EpochTick candidate) {
        CompletableFuture<ObservedPoint> result;
        synchronized (this) {
            nextCandidate = nextCandidate.raiseTo(candidate);
            if (nextResult == null) {
                nextResult = new CompletableFuture<>();
            }
            result = nextResult;
        }
        startNextExchange();
        return result;
    }

    /** Returns the newest point that this client has observed. A read must not use it without an exchange. */
    public synchronized ObservedPoint getLastPoint() {
        return lastPoint;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost more than computing the members.
    private synchronized Members getMembers() {
        Topology topology = context.getTopology();
        if (topology != members.topology()) {
            members = Members.ofRegion(topology, context.node().region());
        }
        return members;
    }

    private void startNextExchange() {
        long delayNanos;
        synchronized (this) {
            if (exchanging || nextResult == null) {
                return;
            }
            exchanging = true;
            delayNanos = nextStartNanoTime - context.loop().getNanoTime();
        }
        if (delayNanos > 0) {
            context.loop().schedule(Duration.ofNanos(delayNanos), this::startExchange);
        } else {
            startExchange();
        }
    }

    private void startExchange() {
        CompletableFuture<ObservedPoint> result;
        EpochTick candidate;
        synchronized (this) {
            nextStartNanoTime = context.loop().getNanoTime() + getMembers().gapNanos();
            result = Objects.requireNonNull(nextResult);
            candidate = epochListener == null
                    ? nextCandidate.raiseTo(new EpochTick(lastPoint.tick(), lastPointEpochId))
                    : nextCandidate;
            nextResult = null;
            nextCandidate = EpochTick.ZERO;
        }
        new Attempt(result).startRound(candidate, false);
    }

    /** One exchange: a first round, and a write-back round if the first replies differ. */
    private final class Attempt {
        private final CompletableFuture<ObservedPoint> result;
        private final long startNanoTime = context.loop().getNanoTime();
        private final AtomicInteger outstandingCallCount = new AtomicInteger();
        private final AtomicBoolean writeBackStarted = new AtomicBoolean();
        private final AtomicBoolean finished = new AtomicBoolean();

        Attempt(CompletableFuture<ObservedPoint> result) {
            this.result = result;
        }

        void startRound(EpochTick candidate, boolean writeBack) {
            List<String> relays = getMembers().relays();
            List<RegisterValue> replies = new ArrayList<>();
            outstandingCallCount.addAndGet(relays.size());
            for (String relay : relays) {
                context.endpoint()
                        .call(
                                new Address(relay, Role.RELAY),
                                Lane.CONTROL,
                                new Exchange(candidate.tick(), candidate.epochId()),
                                CALL_TIMEOUT)
                        .whenComplete((reply, failure) -> {
                            if (failure == null) {
                                List<RegisterValue> earlierReplies;
                                synchronized (replies) {
                                    earlierReplies = List.copyOf(replies);
                                    replies.add(reply);
                                }
                                earlierReplies.forEach(
                                        earlier -> evaluateMajority(earlier, reply, candidate, writeBack));
                            }
                            if (outstandingCallCount.decrementAndGet() == 0) {
                                finishExchange(null, 0, 0);
                            }
                        });
            }
        }

        private void evaluateMajority(
                RegisterValue first, RegisterValue second, EpochTick candidate, boolean writeBack) {
            // A relay that has restarted since its reply may have lost the value that it confirmed. One that has
            // been replaced misses the points that its successor confirms.
            if (first.isFencedBy(second) || second.isFencedBy(first) || finished.get()) {
                return;
            }
            if (writeBack || first.tick().equals(second.tick())) {
                EpochTick point = writeBack ? candidate : first.toEpochTick().raiseTo(second.toEpochTick());
                finishExchange(
                        observePoint(point.tick(), first).mergePoint(observePoint(point.tick(), second)),
                        point.epochId(),
                        first.epochId() != 0 ? first.epochId() : second.epochId());
            } else if (writeBackStarted.compareAndSet(false, true)) {
                startRound(first.toEpochTick().raiseTo(second.toEpochTick()), true);
            }
        }

        /** The reply was made after {@code startNanoTime}, so measuring its lag from there overstates the lag. */
        private ObservedPoint observePoint(Tick point, RegisterValue reply) {
            Long lagNanos = reply.lagNanos();
            return reply.tick().equals(point)
                    ? new ObservedPoint(
                            point,
                            lagNanos == null ? null : startNanoTime - lagNanos,
                            Set.copyOf(reply.laggingReplicas()))
                    : new ObservedPoint(point, null, Set.of());
        }

        /** {@code epochId} is that of a register, which may have passed {@code observed}. */
        private void finishExchange(@Nullable ObservedPoint observed, long observedEpochId, long epochId) {
            if (!finished.compareAndSet(false, true)) {
                return;
            }
            ObservedPoint point;
            synchronized (ExchangeClient.this) {
                if (epochListener != null && observed != null && epochId != 0 && epochId != lastEpochId) {
                    lastEpochId = epochId;
                    if (observed.tick().seqNo() <= lastPoint.tick().seqNo()
                            && !observed.tick().equals(lastPoint.tick())) {
                        lastPoint = observed;
                    }
                    epochListener.run();
                }
                lastPoint = observed == null ? lastPoint : lastPoint.mergePoint(observed);
                if (observed != null && observed.tick().equals(lastPoint.tick())) {
                    lastPointEpochId = observedEpochId;
                }
                point = lastPoint;
                exchanging = false;
            }
            startNextExchange();
            if (observed == null) {
                result.completeExceptionally(ApiException.unavailable(
                        "fewer than two relays of region [" + context.node().region() + "] hold the read point"));
            } else {
                result.complete(point);
            }
        }
    }
}
