package dev.tidemark.index.runtime;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** The meters of an index node. Thread-safe. */
public record IndexMetrics(
        Counter appliedRecords,
        Counter unindexedDocuments,
        Counter replicaFailures,
        Counter backfilledDocuments,
        Counter copiedBytes,
        Timer refreshDuration,
        Timer tickDelay,
        Timer commitDuration) {
    public static IndexMetrics registerMeters(MeterRegistry registry) {
        return new IndexMetrics(
                registry.counter("tidemark.index.applied.records"),
                registry.counter("tidemark.index.unindexed.documents"),
                registry.counter("tidemark.index.replica.failures"),
                registry.counter("tidemark.index.backfilled.documents"),
                registry.counter("tidemark.index.copied.bytes"),
                Timer.builder("tidemark.index.refresh")
                        .publishPercentiles(0.5, 0.99)
                        .register(registry),
                Timer.builder("tidemark.index.tick.delay")
                        .publishPercentiles(0.5, 0.95, 0.99)
                        .register(registry),
                registry.timer("tidemark.index.commit"));
    }
}
