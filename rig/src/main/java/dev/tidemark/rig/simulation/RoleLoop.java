package dev.tidemark.rig.simulation;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A role's event loop and its thread pools. A blocking task takes effect after a random delay, and what it passes to
 * the loop arrives after another, so other tasks and crashes can come before and between the two.
 */
final class RoleLoop implements EventLoop {
    private final EventLoop process;
    private final RandomGenerator random;
    private final IntSupplier delayFactor;

    /** Not zero while a blocking task runs. */
    private Supplier<Duration> callbackDelay = () -> Duration.ZERO;

    private boolean runsBlockingTask;

    RoleLoop(EventLoop process, RandomGenerator random, IntSupplier delayFactor) {
        this.process = process;
        this.random = random;
        this.delayFactor = delayFactor;
    }

    /** A task, and what it passes to the loop, also wait for the work that {@code resource} has been given by then. */
    Executor createExecutor(int maxDelayMs, Throughput resource) {
        return task -> process.schedule(drawDelay(maxDelayMs).plus(resource.computeBacklog()), () -> {
            Duration delay = drawDelay(maxDelayMs);
            callbackDelay = () -> delay.plus(resource.computeBacklog());
            runsBlockingTask = true;
            task.run();
            runsBlockingTask = false;
            callbackDelay = () -> Duration.ZERO;
        });
    }

    @Override
    public void execute(Runnable task) {
        process.schedule(callbackDelay.get(), task);
    }

    @Override
    public boolean inEventLoop() {
        return !runsBlockingTask;
    }

    @Override
    public long getNanoTime() {
        return process.getNanoTime();
    }

    @Override
    public long scaleTimeout(long timeoutNanos) {
        return process.scaleTimeout(timeoutNanos);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return process.schedule(delay.plus(callbackDelay.get()), task);
    }

    @Override
    public Timer schedulePeriodically(Duration interval, Runnable task) {
        return process.schedulePeriodically(interval, task);
    }

    private Duration drawDelay(int maxDelayMs) {
        return Duration.ofNanos(delayFactor.getAsInt() * random.nextLong(maxDelayMs * 1_000_000L / 2));
    }
}
