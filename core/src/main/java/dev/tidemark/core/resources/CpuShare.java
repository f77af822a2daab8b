package dev.tidemark.core.resources;

/**
 * The CPU time that a yielding {@link Priority} lacks of its minimum share. Sleeps of a computed length cannot keep a
 * share alone, because the kernel also deschedules a task within its quantum. Thread-safe.
 */
final class CpuShare {
    /** A longer time between two quanta, such as a pause of the process, adds no further deficit. */
    private static final long MAX_INTERVAL_NANOS = 20_000_000;

    /** Per core, the most deficit or surplus that is remembered. */
    private static final long MAX_DEFICIT_NANOS_PER_CORE = 10_000_000;

    private final double maxDeficitNanos;

    // Guarded by this.
    private double deficitNanos;
    private long lastUpdateNanos;

    CpuShare(int coreCount, long nowNanos) {
        maxDeficitNanos = (double) MAX_DEFICIT_NANOS_PER_CORE * (coreCount + 1);
        lastUpdateNanos = nowNanos;
    }

    /** Adds the time of {@code entitledCores} since the previous call. Returns the deficit, from -1 to 1. */
    synchronized double updateDeficit(long nowNanos, double entitledCores) {
        long elapsedNanos = Math.clamp(nowNanos - lastUpdateNanos, 0, MAX_INTERVAL_NANOS);
        lastUpdateNanos = nowNanos;
        deficitNanos = Math.min(maxDeficitNanos, deficitNanos + entitledCores * (double) elapsedNanos);
        return deficitNanos / maxDeficitNanos;
    }

    synchronized void recordCpuTime(long cpuNanos) {
        deficitNanos = Math.max(-maxDeficitNanos, deficitNanos - (double) cpuNanos);
    }
}
