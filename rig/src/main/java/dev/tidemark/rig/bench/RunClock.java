package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.ProcessGroup.ClockSample;
import java.io.IOException;
import java.time.Duration;

/**
 * A run's common start on this process's monotonic clock. A "run time" is nanoseconds since that start, which is the
 * start of the warm-up.
 */
record RunClock(long startNanos, Duration warmUp, Duration duration, ClockSample firstSample) {
    private static final Duration START_DELAY = Duration.ofMillis(500);

    static RunClock agreeOnStart(ProcessGroup group, BenchOptions options) throws IOException {
        ClockSample sample = group.sampleClock();
        long errorNanos =
                group.exchangeValues(sample.errorNanos(), Long.class).stream().reduce(0L, Math::max);
        long proposedNanos = System.nanoTime() + START_DELAY.toNanos() + 4 * errorNanos;
        long sharedStartNanos = group.exchangeValues(proposedNanos, Long.class).getFirst();
        return new RunClock(sharedStartNanos - sample.offsetNanos(), options.warmUp, options.duration, sample);
    }

    long toRunTime(long nanos) {
        return nanos - startNanos;
    }

    long getRunTime() {
        return toRunTime(System.nanoTime());
    }

    Duration getTotalDuration() {
        return warmUp.plus(duration);
    }

    /** Converts an offset into the measured run, as flags give it. */
    long toRunTime(Duration measuredOffset) {
        return warmUp.plus(measuredOffset).toNanos();
    }

    void sleepUntil(long runTime) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(runTime - getRunTime()));
    }

    /** Returns how far process 0's clock has run ahead of this one at {@code runTime}, assuming constant drift. */
    long getDriftNanos(long runTime, ClockSample lastSample) {
        double drift = (double) (lastSample.offsetNanos() - firstSample.offsetNanos())
                / (lastSample.localNanos() - firstSample.localNanos());
        return Math.round(drift * (startNanos + runTime - firstSample.localNanos()));
    }
}
