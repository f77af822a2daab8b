package dev.tidemark.protocol.home;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Lane;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Keeps a sender's latest sample of the leader's clock, and its round trip to the leader. Thread-safe. */
final class LeaderClock {
    /** A recent timestamp keeps deadlines accurate, and {@code afterSeqNo} within the receipts that log nodes retain. */
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

    private final HomeClient home;
    private final EventLoop loop;
    private volatile @Nullable ClockSample latestSample;
    private volatile long roundTripNanos;

    LeaderClock(HomeClient home, EventLoop loop) {
        this.home = home;
        this.loop = loop;
        loop.schedulePeriodically(REFRESH_INTERVAL, this::refreshSample);
    }

    @Nullable
    ClockSample findSample() {
        return latestSample;
    }

    void discardSample() {
        latestSample = null;
    }

    ClockSample recordSample(WriteResponse response) {
        ClockSample sample = new ClockSample(response.timestamp(), loop.getNanoTime());
        latestSample = sample;
        return sample;
    }

    long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Sends {@code request}, which has no operations, and records its timestamp and the round trip of its last transmission. */
    CompletableFuture<ClockSample> measureCall(Lane lane, WriteRequest request, boolean idempotent, Duration timeout) {
        AtomicLong sentNanos = new AtomicLong();
        return home.callLeader(lane, request, idempotent, timeout, () -> sentNanos.set(loop.getNanoTime()))
                .thenApply(response -> {
                    roundTripNanos = loop.getNanoTime() - sentNanos.get();
                    return recordSample(response);
                });
    }

    private void refreshSample() {
        ClockSample sample = latestSample;
        if (sample == null || loop.getNanoTime() - sample.receivedNanos() > REFRESH_INTERVAL.toNanos() / 2) {
            var _ = measureCall(Lane.REQUEST, ClockSample.TIMESTAMP_REQUEST, true, REFRESH_TIMEOUT);
        }
    }
}
