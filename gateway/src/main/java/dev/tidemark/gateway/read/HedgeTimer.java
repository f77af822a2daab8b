package dev.tidemark.gateway.read;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Advances the overdue rounds of a gateway. One sweep replaces a timer for each call. The gateway's limit on requests
 * in flight bounds the queue. Thread-safe.
 */
final class HedgeTimer {
    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(10);

    private final Queue<ScatterRound<?>> rounds = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sweepScheduled = new AtomicBoolean();
    private final EventLoop loop;

    HedgeTimer(EventLoop loop) {
        this.loop = loop;
    }

    void watchRound(ScatterRound<?> round) {
        rounds.add(round);
        scheduleSweep();
    }

    private void scheduleSweep() {
        if (!sweepScheduled.get() && sweepScheduled.compareAndSet(false, true)) {
            loop.schedule(Duration.ofNanos(loop.scaleTimeout(SWEEP_INTERVAL.toNanos())), this::sweepRounds);
        }
    }

    private void sweepRounds() {
        long nowNanos = loop.getNanoTime();
        rounds.removeIf(ScatterRound::isFinished);
        sweepScheduled.set(false);
        if (!rounds.isEmpty()) {
            scheduleSweep();
        }
        rounds.stream().takeWhile(round -> round.isOverdue(nowNanos)).forEach(ScatterRound::advanceCalls);
    }
}
