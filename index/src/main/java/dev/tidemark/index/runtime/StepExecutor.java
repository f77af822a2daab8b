package dev.tidemark.index.runtime;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs the live steps of one shard, one at a time. While the shard is being built, no reader waits for them, so they
 * yield to the serving shards. A step covers what arrived during the previous one; after a long step those of ten times
 * as long have normal priority, because a saturated node gives a background thread almost nothing. {@link #execute} is confined to the event loop.
 */
public final class StepExecutor implements Executor {
    private static final long MAX_BACKGROUND_STEP_NANOS = Duration.ofMillis(500).toNanos();

    private static final long MAX_COUNTED_STEP_NANOS = Duration.ofSeconds(6).toNanos();
    private static final int NORMAL_PRIORITY_FACTOR = 10;

    private final EventLoop loop;
    private final IndexExecutors executors;
    private final BooleanSupplier building;
    private long stepStartNanos;
    private long backgroundFromNanos;

    public StepExecutor(EventLoop loop, IndexExecutors executors, BooleanSupplier building) {
        this.loop = loop;
        this.executors = executors;
        this.building = building;
        stepStartNanos = loop.getNanoTime();
        backgroundFromNanos = stepStartNanos;
    }

    @Override
    public void execute(Runnable step) {
        long nowNanos = loop.getNanoTime();
        long stepNanos = Math.min(nowNanos - stepStartNanos, MAX_COUNTED_STEP_NANOS);
        if (stepNanos > MAX_BACKGROUND_STEP_NANOS && nowNanos - backgroundFromNanos >= 0) {
            backgroundFromNanos = nowNanos + NORMAL_PRIORITY_FACTOR * stepNanos;
        }
        boolean keepsUp = nowNanos - backgroundFromNanos >= 0;
        stepStartNanos = nowNanos;
        (keepsUp && building.getAsBoolean() ? executors.background() : executors.live()).execute(step);
    }
}
