package dev.tidemark.gateway.read;

import dev.tidemark.core.runtime.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The stages of a gateway's reads; see docs/monitoring.md. */
record ReadMetrics(
        Timer pointWait, Timer exchange, Timer firstRound, Timer laterRound, Timer call, Counter replacementCalls) {
    private static final Duration[] BUCKETS =
            IntStream.of(5, 10, 25, 50).mapToObj(Duration::ofMillis).toArray(Duration[]::new);

    static ReadMetrics registerMeters(MeterRegistry registry) {
        Function<String, Timer> timerFactory = stage -> Timer.builder("tidemark.read.stage")
                .tag("stage", stage)
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
        return new ReadMetrics(
                timerFactory.apply("point_wait"),
                timerFactory.apply("exchange"),
                timerFactory.apply("first_round"),
                timerFactory.apply("later_round"),
                timerFactory.apply("call"),
                registry.counter("tidemark.read.replacement.calls"));
    }

    /** Returns a future that completes like {@code future}, after the time from now until then has been recorded. */
    static <V> CompletableFuture<V> timeFuture(EventLoop clock, Timer timer, CompletableFuture<V> future) {
        long startNanos = clock.getNanoTime();
        return future.whenComplete((_, _) -> timer.record(clock.getNanoTime() - startNanos, TimeUnit.NANOSECONDS));
    }
}
