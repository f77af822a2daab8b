package dev.tidemark.channel.uplink;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that a log node answers as the leader along a route. An answer raises the timeout to twice its round trip, even
 * if it is late, so that a slow route does not fail every probe. Thread-safe.
 */
final class LeaderProber {
    private static final Duration MIN_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration TIMEOUT_HALF_LIFE = Duration.ofSeconds(30);

    private final RoleContext context;
    private final Map<Address, CompletableFuture<Boolean>> runningProbes = new ConcurrentHashMap<>();
    private long raisedTimeoutNanos;
    private long raiseNanoTime;

    LeaderProber(RoleContext context) {
        this.context = context;
        raiseNanoTime = context.loop().getNanoTime();
    }

    /** Returns whether {@code target} answers as the leader within the timeout. Concurrent callers share one probe. */
    CompletableFuture<Boolean> probeLeader(Address target) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        CompletableFuture<Boolean> running = runningProbes.putIfAbsent(target, result);
        if (running != null) {
            return running;
        }
        long startNanos = context.loop().getNanoTime();
        EventLoop.Timer timer = context.loop()
                .schedule(Duration.ofNanos(computeTimeoutNanos()), () -> completeProbe(target, result, false));
        var _ = context.endpoint()
                .call(target, Lane.CONTROL, new CommitProbe(), MAX_TIMEOUT)
                .whenComplete((_, failure) -> {
                    timer.cancel();
                    if (failure == null) {
                        recordRoundTrip(context.loop().getNanoTime() - startNanos);
                    }
                    completeProbe(target, result, failure == null);
                });
        return result;
    }

    private void completeProbe(Address target, CompletableFuture<Boolean> result, boolean leads) {
        runningProbes.remove(target, result);
        result.complete(leads);
    }

    private synchronized void recordRoundTrip(long roundTripNanos) {
        raisedTimeoutNanos = Math.max(computeTimeoutNanos(), 2 * roundTripNanos);
        raiseNanoTime = context.loop().getNanoTime();
    }

    private synchronized long computeTimeoutNanos() {
        double halfLifeCount = (double) (context.loop().getNanoTime() - raiseNanoTime) / TIMEOUT_HALF_LIFE.toNanos();
        return Math.max(MIN_TIMEOUT.toNanos(), (long) (raisedTimeoutNanos * Math.pow(0.5, halfLifeCount)));
    }
}
