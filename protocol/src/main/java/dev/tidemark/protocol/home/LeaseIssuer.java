package dev.tidemark.protocol.home;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Creates and renews the {@link WriteLease}s of one sender, which last for the round trip to the leader and two renewals. Thread-safe. */
final class LeaseIssuer {
    static final Duration RENEWAL_INTERVAL = Duration.ofMillis(50);

    /** Exceeds the round trip of any usable route, which is measured only by calls that succeed. */
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_UNANSWERED_RENEWAL_COUNT = 16;

    /** A longer time between two rounds is a pause of the process. It needs as long again to notice the connections that closed meanwhile. */
    private static final Duration MIN_PAUSE_DURATION = Duration.ofMillis(250);

    private final HomeClient home;
    private final EventLoop loop;
    private final long senderId;
    private final AtomicInteger unansweredRenewalCount = new AtomicInteger();
    private volatile long measuredRoundTripNanos;
    private volatile long roundTripNanos;

    // Confined to the loop.
    private long lastRoundNanos;
    private long resumeNanos;

    LeaseIssuer(HomeClient home, EventLoop loop, long senderId) {
        this.home = home;
        this.loop = loop;
        this.senderId = senderId;
        lastRoundNanos = loop.getNanoTime();
        resumeNanos = lastRoundNanos;
    }

    WriteLease createLease(ClockSample sample) {
        return createLease(sample, sample.receivedNanos());
    }

    /** Returns the lease of a request that reached the sender at {@code startNanos}. */
    WriteLease createLease(ClockSample sample, long startNanos) {
        long durationNanos = roundTripNanos + loop.scaleTimeout(2 * RENEWAL_INTERVAL.toNanos());
        return new WriteLease(
                sample.timestamp().epochId(),
                sample.timestamp().seqNo(),
                sample.convertDeadline(startNanos),
                sample.convertDeadline(loop.getNanoTime() + durationNanos));
    }

    /** Runs on the loop once per {@link #RENEWAL_INTERVAL}, and returns whether a renewal may be sent. */
    boolean startRound() {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - lastRoundNanos > loop.scaleTimeout(MIN_PAUSE_DURATION.toNanos())) {
            resumeNanos = nowNanos + MIN_PAUSE_DURATION.toNanos();
        }
        lastRoundNanos = nowNanos;
        if (nowNanos - resumeNanos < 0) {
            return false;
        }
        roundTripNanos = measuredRoundTripNanos;
        return unansweredRenewalCount.get() < MAX_UNANSWERED_RENEWAL_COUNT;
    }

    /** {@code lease} must have been created before the clients of {@code requestNumbers} were found waiting. */
    CompletableFuture<WriteResponse> renewLeases(WriteLease lease, List<Long> requestNumbers) {
        unansweredRenewalCount.incrementAndGet();
        WriteRequest request = WriteRequest.createRenewal(new WriteLease.Renewal(lease, senderId, requestNumbers));
        return measureCall(Lane.CONTROL, request, false, RENEWAL_TIMEOUT)
                .whenComplete((_, _) -> unansweredRenewalCount.decrementAndGet());
    }

    /** Sends {@code request}, which has no operations, and records the round trip of its last transmission. */
    CompletableFuture<WriteResponse> measureCall(
            Lane lane, WriteRequest request, boolean idempotent, Duration timeout) {
        AtomicLong sentNanos = new AtomicLong();
        return home.callLeader(lane, request, idempotent, timeout, () -> sentNanos.set(loop.getNanoTime()))
                .thenApply(response -> {
                    measuredRoundTripNanos = loop.getNanoTime() - sentNanos.get();
                    return response;
                });
    }
}
