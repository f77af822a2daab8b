package dev.tidemark.protocol.home;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates and renews the {@link WriteLease}s of one sender, which last for the round trip to the leader and two periodic renewals. The
 * leader has no route to a sender, so it demands an earlier renewal in its response to a long poll. Thread-safe.
 */
final class LeaseIssuer {
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(50);

    /** Exceeds a poll and the round trip of any usable route, which is measured only by calls that succeed. */
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration CANCELLATION_TIMEOUT = Duration.ofMillis(500);
    private static final int MAX_UNANSWERED_RENEWAL_COUNT = 16;

    /** While one poll is being answered and replaced, the leader has another. */
    private static final int POLL_COUNT = 2;

    /** A longer time between two rounds is a pause of the process. It needs as long again to notice the connections that closed meanwhile. */
    private static final Duration MIN_PAUSE_DURATION = Duration.ofMillis(250);

    /** The start of a request omits a wait in the gateway of up to this long. */
    private static final Duration MAX_UNCOUNTED_DELAY = Duration.ofMillis(250);

    private final HomeClient home;
    private final EventLoop loop;
    private final long senderId;
    private final LeaderClock clock;
    private final Map<Long, WriteAuthorization> authorizationsByRequestNumber = new ConcurrentHashMap<>();
    private final AtomicInteger unansweredRenewalCount = new AtomicInteger();

    /** The position that this sender knew at each round of the last {@link WriteLease#GRACE_PERIOD}. */
    private final ConcurrentNavigableMap<Long, Long> knownSeqNosByNanoTime = new ConcurrentSkipListMap<>();

    /** The polls that may start. One that has ended without a demand returns here only in the next round, which bounds their rate. */
    private final AtomicInteger startablePollCount = new AtomicInteger(POLL_COUNT);

    private final AtomicInteger endedPollCount = new AtomicInteger();
    private volatile long roundTripNanos;
    private final AtomicLong lastRoundNanos;
    private final AtomicLong resumeNanos;

    LeaseIssuer(HomeClient home, EventLoop loop, long senderId, LeaderClock clock) {
        this.home = home;
        this.loop = loop;
        this.senderId = senderId;
        this.clock = clock;
        lastRoundNanos = new AtomicLong(loop.getNanoTime());
        resumeNanos = new AtomicLong(loop.getNanoTime());
        loop.schedulePeriodically(RENEWAL_INTERVAL, this::runRound);
    }

    /** Renews the lease of that request while {@code authorization} allows it, until {@link #removeRequest}. */
    void addRequest(long requestNumber, WriteAuthorization authorization) {
        authorizationsByRequestNumber.put(requestNumber, authorization);
    }

    void removeRequest(long requestNumber) {
        authorizationsByRequestNumber.remove(requestNumber);
    }

    /**
     * Returns the lease of a request that already has its number, and reached the sender at {@code startNanos}. A client that has
     * disconnected may since have sent other writes, which {@code sample} can cover. Its lease therefore ends before the request's arrival,
     * so that the request changes only documents without a later write.
     */
    WriteLease createRequestLease(ClockSample sample, long startNanos, WriteAuthorization authorization) {
        WriteLease lease = createLease(sample, startNanos);
        if (authorization.isAwaited()) {
            return lease;
        }
        long earliestArrivalNanos = startNanos - MAX_UNCOUNTED_DELAY.toNanos();
        Map.Entry<Long, Long> known = knownSeqNosByNanoTime.floorEntry(earliestArrivalNanos);
        long endNanos = sample.convertDeadline(earliestArrivalNanos);
        return new WriteLease(
                lease.epochId(), known == null ? 0 : Math.min(known.getValue(), lease.seqNo()), endNanos, endNanos);
    }

    private WriteLease createLease(ClockSample sample, long startNanos) {
        long durationNanos = roundTripNanos + loop.scaleTimeout(2 * RENEWAL_INTERVAL.toNanos());
        return new WriteLease(
                sample.timestamp().epochId(),
                sample.timestamp().seqNo(),
                sample.convertDeadline(startNanos),
                sample.convertDeadline(loop.getNanoTime() + durationNanos));
    }

    private WriteLease createLease(ClockSample sample) {
        return createLease(sample, sample.receivedNanos());
    }

    /** Lets the leader of {@code sample} demand renewals. */
    void maybeStartPolls(ClockSample sample) {
        for (int count = startablePollCount.getAndSet(0); count > 0; count--) {
            sendPoll(createLease(sample), List.of());
        }
    }

    /** Renews the leases of the awaited requests, and asks home to refuse the waiting operations of the unauthorized ones. */
    private void runRound() {
        long nowNanos = loop.getNanoTime();
        if (hasMissedRounds(nowNanos)) {
            resumeNanos.set(nowNanos + MIN_PAUSE_DURATION.toNanos());
        }
        lastRoundNanos.set(nowNanos);
        startablePollCount.addAndGet(endedPollCount.getAndSet(0));
        ClockSample sample = clock.findSample();
        if (sample != null) {
            knownSeqNosByNanoTime.put(loop.getNanoTime(), sample.timestamp().seqNo());
        }
        knownSeqNosByNanoTime
                .headMap(nowNanos - WriteLease.GRACE_PERIOD.toNanos())
                .clear();
        if (sample == null || !mayRenewLeases()) {
            var _ = reviewRequests(authorizationsByRequestNumber.keySet());
            return;
        }
        roundTripNanos = clock.getRoundTripNanos();
        WriteLease lease = createLease(sample);
        List<Long> awaitedNumbers = reviewRequests(authorizationsByRequestNumber.keySet());
        if (!awaitedNumbers.isEmpty() && unansweredRenewalCount.get() < MAX_UNANSWERED_RENEWAL_COUNT) {
            unansweredRenewalCount.incrementAndGet();
            var _ = clock.measureCall(Lane.CONTROL, createRenewal(lease, awaitedNumbers, false), false, RENEWAL_TIMEOUT)
                    .whenComplete((_, _) -> unansweredRenewalCount.decrementAndGet());
            maybeStartPolls(sample);
        }
    }

    private boolean hasMissedRounds(long nowNanos) {
        return nowNanos - lastRoundNanos.get() > loop.scaleTimeout(MIN_PAUSE_DURATION.toNanos());
    }

    private boolean mayRenewLeases() {
        long nowNanos = loop.getNanoTime();
        return !hasMissedRounds(nowNanos) && nowNanos - resumeNanos.get() >= 0;
    }

    /** Cancels the unauthorized ones of {@code requestNumbers}, and returns the awaited ones. Their lease must have been created before. */
    private List<Long> reviewRequests(Collection<Long> requestNumbers) {
        List<Long> awaitedNumbers = new ArrayList<>();
        for (Long requestNumber : requestNumbers) {
            WriteAuthorization authorization = authorizationsByRequestNumber.get(requestNumber);
            if (authorization == null) {
                continue;
            }
            try {
                authorization.authorizeRequest();
                if (authorization.isAwaited()) {
                    awaitedNumbers.add(requestNumber);
                }
            } catch (ApiException _) {
                WriteRequest cancellation = WriteRequest.createCancellation(new UUID(senderId, requestNumber));
                var _ = home.callLeader(Lane.REQUEST, cancellation, false, CANCELLATION_TIMEOUT);
            }
        }
        return awaitedNumbers;
    }

    private WriteRequest createRenewal(WriteLease lease, List<Long> requestNumbers, boolean awaitsDemand) {
        return WriteRequest.createRenewal(new WriteLease.Renewal(lease, senderId, requestNumbers, awaitsDemand));
    }

    private void sendPoll(WriteLease lease, List<Long> renewedNumbers) {
        var _ = home.callLeader(Lane.CONTROL, createRenewal(lease, renewedNumbers, true), false, RENEWAL_TIMEOUT)
                .whenComplete((response, failure) -> {
                    List<Long> demandedNumbers = failure == null ? response.demandedRequestNumbers() : null;
                    if (demandedNumbers == null) {
                        endedPollCount.incrementAndGet();
                    } else {
                        answerDemand(clock.recordSample(response), demandedNumbers);
                    }
                });
    }

    /** A demand can follow the close of a connection by less than a millisecond, so the connections are polled first. */
    private void answerDemand(ClockSample sample, List<Long> requestNumbers) {
        WriteLease lease = createLease(sample);
        var _ = CompletableFuture.allOf(requestNumbers.stream()
                        .map(authorizationsByRequestNumber::get)
                        .filter(Objects::nonNull)
                        .map(WriteAuthorization::pollConnections)
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> sendPoll(
                        lease, failure == null && mayRenewLeases() ? reviewRequests(requestNumbers) : List.of()));
    }
}
