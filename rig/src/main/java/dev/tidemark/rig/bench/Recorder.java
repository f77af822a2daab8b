package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.WriteResult;
import java.time.Duration;
import java.util.function.Supplier;

/** Where a run's results go. Times are {@link System#nanoTime} values. Thread-safe. */
record Recorder(RunClock clock, Measurements measurements, Checks checks, boolean allowFailures) {
    /** Latency runs from the scheduled time, so a stall in the generator or the cluster can only raise it. */
    void recordLatency(String name, long scheduledNanos, RestResponse response, long count) {
        measurements.recordNanos(
                name, clock.toRunTime(scheduledNanos), response.receivedNanos() - scheduledNanos, count);
    }

    void recordDelay(String requestKind, long scheduledNanos, RestResponse response) {
        measurements.recordNanos(
                Series.DELAY + requestKind, clock.toRunTime(scheduledNanos), response.sentNanos() - scheduledNanos, 1);
    }

    void addCount(String name, long scheduledNanos, long count) {
        measurements.addCount(name, clock.toRunTime(scheduledNanos), count);
    }

    /** A failure during the warm-up is counted, but is no violation. */
    void recordFailure(String requestKind, long scheduledNanos, int status, Supplier<String> description) {
        String label = switch (status) {
            case WriteResult.NOT_SENT -> "not_sent";
            case WriteResult.NO_RESPONSE -> "no_response";
            default -> String.valueOf(status);
        };
        long runTime = clock.toRunTime(scheduledNanos);
        measurements.addCount(Series.FAILURE + requestKind + "/" + label, runTime, 1);
        if (!allowFailures && runTime >= clock.toRunTime(Duration.ZERO)) {
            checks.reportViolation(
                    Check.FAILED_REQUEST,
                    formatTime(runTime) + " " + requestKind + " " + label + ": " + description.get());
        }
    }

    /** Formats a run time as the offset into the measured run. */
    String formatTime(long runTime) {
        return "at %.3f s".formatted((runTime - clock.toRunTime(Duration.ZERO)) / 1e9);
    }
}
