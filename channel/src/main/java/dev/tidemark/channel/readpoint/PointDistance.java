package dev.tidemark.channel.readpoint;

import dev.tidemark.core.record.Tick;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides how far behind the read point a shard may be and still be awaited. A second copy that takes over is often two seconds behind, and
 * its index returns 503 until it reaches the point. Ticks have no times, so the point's recent progress converts that duration. Not thread-safe.
 */
final class PointDistance {
    private static final Duration AWAITED_DURATION = Duration.ofSeconds(2);

    /** Applies while the point stands or ticks are rare. */
    private static final int MIN_AWAITED_TICK_COUNT = 40;

    /** The ticks of that duration at the highest rate. A point that advances faster is catching up. */
    private static final int MAX_AWAITED_TICK_COUNT = 200;

    private record Sample(long nanoTime, long tickNumber) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long awaitedTickCount = MIN_AWAITED_TICK_COUNT;

    void observePoint(Tick point, long nowNanos) {
        samples.addLast(new Sample(nowNanos, point.number()));
        while (nowNanos - samples.getFirst().nanoTime() > AWAITED_DURATION.toNanos()) {
            samples.removeFirst();
        }
        awaitedTickCount = Math.clamp(
                point.number() - samples.getFirst().tickNumber(), MIN_AWAITED_TICK_COUNT, MAX_AWAITED_TICK_COUNT);
    }

    boolean isFarBehind(long tickNumber, Tick point) {
        return tickNumber < point.number() - awaitedTickCount;
    }
}
