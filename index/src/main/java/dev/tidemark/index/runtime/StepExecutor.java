package dev.tidemark.index.runtime;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs the live steps of one shard, one at a time. While the shard is being built, no reader waits for them, so they
 * yield to the serving shards. A step covers what arrived during the previous one; after a long step the next has
 * normal priority, so that a saturated node still keeps up. {@link #execute} is confined to the event loop.
 */
public final class StepExecutor implements Executor {
    private static final long MAX_BACKGROUND_STEP_NANOS = Duration.ofMillis(500).toNanos();

    private final EventLoop loop;
    private final IndexExecutors executors;
    private final BooleanSupplier building;
    private long stepStartNanos;

    public StepExecutor(EventLoop loop, IndexExecutors executors, BooleanSupplier building) {
        this.loop = loop;
        this.executors = executors;
        this.building = building;
        stepStartNanos = loop.getNanoTime();
    }

    @Override
    public void execute(Runnable step) {
        long nowNanos = loop.getNanoTime();
        boolean keepsUp = nowNanos - stepStartNanos < MAX_BACKGROUND_STEP_NANOS;
        stepStartNanos = nowNanos;
        (keepsUp && building.getAsBoolean() ? executors.background() : executors.live()).execute(step);
    }
}
