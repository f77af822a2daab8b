package dev.tidemark.home.consensus;

import java.time.Duration;

/**
 * How long a log node has recently waited for each resource. A leader and a follower measure the same quantities.
 *
 * @param diskMicros the age of the oldest entry that the node has appended and not synced
 * @param applyMicros the age of the oldest entry that it knows as committed and has not applied
 * @param cpuMicros how late a sleeping thread wakes
 * @param networkMicros the round trip to the nearest majority of the log nodes
 */
public record ResourceDelays(long diskMicros, long applyMicros, long cpuMicros, long networkMicros) {
    public static final ResourceDelays NONE = new ResourceDelays(0, 0, 0, 0);

    private static final int MIN_SLOWDOWN_FACTOR = 4;

    /** Returns the delays that are too short to justify an election. They grow with the timeout, and so with the nodes' distance. */
    static ResourceDelays computeTolerance(Duration electionTimeout) {
        long timeoutMicros = electionTimeout.toNanos() / 1_000;
        return new ResourceDelays(timeoutMicros / 4, timeoutMicros / 2, timeoutMicros / 128, timeoutMicros / 4);
    }

    /** Returns whether some delay exceeds both its {@code tolerance} and a multiple of the same delay of {@code other}. */
    boolean isSlowerThan(ResourceDelays other, ResourceDelays tolerance) {
        return diskMicros > Math.max(tolerance.diskMicros, MIN_SLOWDOWN_FACTOR * other.diskMicros)
                || applyMicros > Math.max(tolerance.applyMicros, MIN_SLOWDOWN_FACTOR * other.applyMicros)
                || cpuMicros > Math.max(tolerance.cpuMicros, MIN_SLOWDOWN_FACTOR * other.cpuMicros)
                || networkMicros > Math.max(tolerance.networkMicros, MIN_SLOWDOWN_FACTOR * other.networkMicros);
    }

    boolean isWithin(ResourceDelays tolerance) {
        return !isSlowerThan(NONE, tolerance);
    }

    ResourceDelays raiseTo(ResourceDelays other) {
        return new ResourceDelays(
                Math.max(diskMicros, other.diskMicros),
                Math.max(applyMicros, other.applyMicros),
                Math.max(cpuMicros, other.cpuMicros),
                Math.max(networkMicros, other.networkMicros));
    }

    @Override
    public String toString() {
        return "disk " + diskMicros / 1_000 + " ms, apply " + applyMicros / 1_000 + " ms, CPU " + cpuMicros / 1_000
                + " ms, network " + networkMicros / 1_000 + " ms";
    }
}
