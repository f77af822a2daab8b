package dev.tidemark.channel.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The maximum of the samples in a sliding time window. Not thread-safe. */
final class WindowedMaximum {
    private record Sample(double value, long nanoTime) {}

    private final long windowNanos;

    /** In ascending order of time and descending order of value. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    WindowedMaximum(Duration window) {
        windowNanos = window.toNanos();
    }

    /** Returns the maximum, {@code value} included. */
    double addSample(double value, long nowNanos) {
        samples.removeIf(sample -> sample.value() <= value || nowNanos - sample.nanoTime() > windowNanos);
        samples.addLast(new Sample(value, nowNanos));
        return samples.getFirst().value();
    }
}
