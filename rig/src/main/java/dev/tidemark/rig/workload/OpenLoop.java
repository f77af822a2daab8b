package dev.tidemark.rig.workload;

import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * Sends requests on a schedule that responses cannot delay. A sender that falls behind sends the overdue requests at
 * once, each with its original scheduled time. Not thread-safe.
 */
public final class OpenLoop {
    private static final double INITIAL_RAMP_RATIO = 0.1;

    /** Waking up costs about as much as a request. A request that this delays has its scheduled time all the same. */
    private static final long MIN_WAKE_INTERVAL_NANOS = 400_000;

    private final long startNanos;
    /** From the time since the start to the gap before the next request. */
    private final LongUnaryOperator gapFunction;

    private OpenLoop(long startNanos, LongUnaryOperator gapFunction) {
        this.startNanos = startNanos;
        this.gapFunction = gapFunction;
    }

    public static OpenLoop createPeriodic(long startNanos, Duration interval) {
        return new OpenLoop(startNanos, elapsedNanos -> interval.toNanos());
    }

    /** Returns Poisson arrivals whose rate rises linearly to {@code requestsPerSecond} during {@code ramp}. */
    public static OpenLoop createPoisson(
            long startNanos, double requestsPerSecond, Duration ramp, SplittableRandom random) {
        return new OpenLoop(startNanos, elapsedNanos -> {
            double ratio = Math.clamp((elapsedNanos + 1.0) / (ramp.toNanos() + 1.0), INITIAL_RAMP_RATIO, 1);
            return (long) Math.min(1e15, random.nextExponential() * 1e9 / (requestsPerSecond * ratio));
        });
    }

    /**
     * Prepares each request ahead of time, and passes it to {@code sender} with its scheduled {@link System#nanoTime}.
     * Returns at the end of {@code duration}, or when the thread is interrupted.
     */
    public <T> void run(Duration duration, Supplier<T> preparer, ObjLongConsumer<T> sender) {
        runFiltered(duration, _ -> Optional.of(preparer.get()), sender);
    }

    /** Is {@link #run} with a {@code preparer} that takes the time since the start, and may skip the request. */
    public <T> void runFiltered(Duration duration, LongFunction<Optional<T>> preparer, ObjLongConsumer<T> sender) {
        Thread thread = Thread.currentThread();
        long wakeNanos = startNanos;
        for (long elapsedNanos = gapFunction.applyAsLong(0);
                elapsedNanos < duration.toNanos();
                elapsedNanos += gapFunction.applyAsLong(elapsedNanos)) {
            Optional<T> request = preparer.apply(elapsedNanos);
            if (request.isEmpty()) {
                continue;
            }
            long scheduledNanos = startNanos + elapsedNanos;
            if (System.nanoTime() - scheduledNanos < 0) {
                wakeNanos += Math.max(MIN_WAKE_INTERVAL_NANOS, scheduledNanos - wakeNanos);
                while (System.nanoTime() - wakeNanos < 0 && !thread.isInterrupted()) {
                    LockSupport.parkNanos(wakeNanos - System.nanoTime());
                }
            }
            if (thread.isInterrupted()) {
                return;
            }
            sender.accept(request.get(), scheduledNanos);
        }
    }
}
