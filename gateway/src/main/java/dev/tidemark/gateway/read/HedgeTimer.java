package dev.tidemark.gateway.read;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Advances the overdue rounds of a gateway. One sweep replaces a timer for each call. The gateway's limit on requests
 * in flight bounds the queue. Thread-safe.
 */
final class HedgeTimer {
    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(10);

    private final Queue<ScatterRound<?>> rounds = new ConcurrentLinkedQueue<>();

    void start(EventLoop loop) {
        loop.schedulePeriodically(SWEEP_INTERVAL, () -> {
            long nowNanos = loop.getNanoTime();
            rounds.removeIf(ScatterRound::isFinished);
            rounds.stream().takeWhile(round -> round.isOverdue(nowNanos)).forEach(ScatterRound::advanceCalls);
        });
    }

    void watchRound(ScatterRound<?> round) {
        rounds.add(round);
    }
}
