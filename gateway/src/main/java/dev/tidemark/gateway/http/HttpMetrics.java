package dev.tidemark.gateway.http;

import dev.tidemark.protocol.access.Access;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Records response times by access level and status. Thread-safe. */
final class HttpMetrics {
    private static final Duration[] BUCKETS = LongStream.of(2, 5, 10, 25, 50, 100, 250, 1_000, 5_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record Series(Access access, int status) {}

    private final MeterRegistry registry;
    private final Map<Series, Timer> timers = new ConcurrentHashMap<>();

    HttpMetrics(MeterRegistry registry) {
        this.registry = registry;
    }

    void recordResponse(Access access, int status, long durationNanos) {
        timers.computeIfAbsent(new Series(access, status), this::registerTimer)
                .record(durationNanos, TimeUnit.NANOSECONDS);
    }

    private Timer registerTimer(Series series) {
        return Timer.builder("tidemark.http.requests")
                .tag("access", series.access().toString())
                .tag("status", Integer.toString(series.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
