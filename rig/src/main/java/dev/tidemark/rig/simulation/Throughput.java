package dev.tidemark.rig.simulation;

import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.function.LongSupplier;

/** A node's CPU or disk, which completes work in order at a limited rate. It has no limit at first. */
final class Throughput {
    private final Simulation simulation;
    private final LongSupplier workCounter;
    private double unitsPerSecond = Double.POSITIVE_INFINITY;
    private long countedUnits;
    private long idleAtNanos;

    /** {@code workCounter} returns the units of work that have been started. It restarts when a disk is replaced. */
    Throughput(Simulation simulation, LongSupplier workCounter) {
        this.simulation = simulation;
        this.workCounter = workCounter;
    }

    void setRate(double unitsPerSecond) {
        this.unitsPerSecond = unitsPerSecond;
    }

    /** Returns the time until all work that has been started is complete. */
    Duration computeBacklog() {
        long startedUnits = workCounter.getAsLong();
        long workNanos = (long) (Math.max(0, startedUnits - countedUnits) * 1e9 / unitsPerSecond);
        countedUnits = startedUnits;
        idleAtNanos = Math.max(idleAtNanos, simulation.getNanoTime()) + workNanos;
        return Duration.ofNanos(idleAtNanos - simulation.getNanoTime());
    }
}
