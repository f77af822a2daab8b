package dev.tidemark.home.flow;

/**
 * The rate of low-priority writes. It is what normal writes leave of the slowest region's capacity, and less while searches queue.
 * Rates are in
 * write cost per second, and times in seconds. See journal/admission-classes.md. Not thread-safe, except for {@link #getRate}.
 */
public final class LowPriorityLimit {
    /** The part of {@code write.min_rate} that low-priority writes get whatever else waits. */
    private static final double GUARANTEED_RATIO = 0.25;

    /** The part of the overall limit that they may fill, so that a normal write finds budget. */
    private static final double MAX_OVERALL_RATIO = 0.9;

    /** A queue of records that is this much over its target leaves them only the minimum. */
    private static final double MAX_EXCESS_DELAY_SECONDS = 0.4;

    /** The part of its measured capacity that a region gets after its queue has drained. */
    private static final double UTILIZATION = 0.88;

    /** Relative changes per second. The capacity grows at the maximum until it is first measured. */
    private static final double DECAY_RATE = 0.6;

    private static final double MAX_GROWTH_RATE = 0.7;
    private static final double MIN_CAPACITY_GROWTH_RATE = 0.012;
    private static final double SEARCH_RECOVERY_RATE = 0.2;

    /** Growth rises with the cube of the time since the last queue, in this unit. Its overshoot becomes the next queue. */
    private static final double PROBE_SECONDS = 40;

    /** After this time without a normal write or a delayed search, only the overall limit applies, so that a load alone loses no speed. */
    private static final double CONTENTION_TIMEOUT_SECONDS = 15;

    /** Stands for an infinite overall limit in the budget. */
    private static final double MAX_RATE = 1e7;

    private static final double AVERAGING_SECONDS = 0.5;
    private static final double MIN_MEASUREMENT_SECONDS = 0.7;
    private static final double BURST_SECONDS = 0.03;

    /** The estimate decays while it is above this multiple of the rate in use. */
    private static final double MAX_UNUSED_RATIO = 2;

    private final double minimumRate;

    /** The rate of both priorities that the regions are expected to apply without a queue. */
    private double capacity;

    /** The highest drain rate since the current queue formed. A short stall therefore does not lower the capacity. */
    private double peakDrainRate;

    /** The part of the spare capacity that searches leave. */
    private double searchRatio = 1;

    private double expectedRate;
    private volatile double rate;
    private double availableCost;
    private double guaranteedCost;
    private double recentLowCost;
    private double recentNormalCost;
    private double updateTime;
    private double congestionSeconds;
    private double contentionTime = Double.NEGATIVE_INFINITY;
    private double congestionTime = Double.NEGATIVE_INFINITY;

    LowPriorityLimit(double minimumRate) {
        this.minimumRate = minimumRate;
        capacity = MAX_UNUSED_RATIO * minimumRate;
        expectedRate = capacity;
        rate = minimumRate;
    }

    public double getRate() {
        return rate;
    }

    /** Returns the rate once the regions' queues of records have drained. */
    public double getExpectedRate() {
        return expectedRate;
    }

    /**
     * Advances to {@code time}.
     *
     * @param overallLimit the limit on the writes of both priorities
     * @param queue the longest queue of records in any region
     */
    void updateRate(double time, double overallLimit, RegionQueues.RecordQueue queue, boolean searchesDelayed) {
        double elapsed = time - updateTime;
        updateTime = time;
        double retainedRatio = Math.exp(-elapsed / AVERAGING_SECONDS);
        recentLowCost *= retainedRatio;
        recentNormalCost *= retainedRatio;
        double normalRate = recentNormalCost / AVERAGING_SECONDS;
        double guaranteedRate = GUARANTEED_RATIO * minimumRate;
        double floorRate = Math.max(guaranteedRate, minimumRate - normalRate);
        updateCapacity(elapsed, queue);

        double spareRate = Math.max(floorRate, capacity - normalRate);
        searchRatio = Math.clamp(
                searchRatio * Math.exp((searchesDelayed ? -DECAY_RATE : SEARCH_RECOVERY_RATE) * elapsed),
                floorRate / spareRate,
                1);
        expectedRate = spareRate * searchRatio;
        double drainingRate = expectedRate * (1 - queue.excessSeconds() / MAX_EXCESS_DELAY_SECONDS);
        double nextRate = Math.max(floorRate, Math.min(drainingRate, MAX_OVERALL_RATIO * overallLimit - normalRate));
        contentionTime = searchesDelayed ? time : contentionTime;
        if (time - contentionTime > CONTENTION_TIMEOUT_SECONDS) {
            nextRate = Math.min(MAX_RATE, overallLimit);
            expectedRate = Math.max(expectedRate, nextRate);
        }
        availableCost = Math.min(nextRate * BURST_SECONDS, availableCost + nextRate * elapsed);
        guaranteedCost = Math.min(guaranteedRate * BURST_SECONDS, guaranteedCost + guaranteedRate * elapsed);
        rate = nextRate;
    }

    private void updateCapacity(double elapsed, RegionQueues.RecordQueue queue) {
        double usableRate =
                MAX_UNUSED_RATIO * Math.max(minimumRate, (recentLowCost + recentNormalCost) / AVERAGING_SECONDS);
        double maxCapacity = Math.max(usableRate, capacity * Math.exp(-elapsed / PROBE_SECONDS));
        if (queue.excessSeconds() > 0) {
            congestionSeconds += elapsed;
            // A brief first queue, as from the first bulks of a job, has drained before its rate is measured.
            if (congestionSeconds < MIN_MEASUREMENT_SECONDS) {
                return;
            }
            congestionTime = updateTime;
            // A region also passes positions without any work, as at a jump.
            peakDrainRate = Math.max(peakDrainRate, Math.min(queue.drainRate(), maxCapacity));
            capacity += (UTILIZATION * Math.max(minimumRate, peakDrainRate) - capacity)
                    * Math.min(1, elapsed / AVERAGING_SECONDS);
            return;
        }
        peakDrainRate = 0;
        double growthRate = searchRatio < 1
                ? MIN_CAPACITY_GROWTH_RATE
                : Math.min(
                        MAX_GROWTH_RATE,
                        MIN_CAPACITY_GROWTH_RATE + Math.pow((updateTime - congestionTime) / PROBE_SECONDS, 3));
        capacity = Math.min(maxCapacity, capacity * Math.exp(growthRate * elapsed));
    }

    /** With {@code precedesNormalWrites}, only the guaranteed rate counts. */
    boolean hasBudget(boolean precedesNormalWrites) {
        return availableCost > 0 && (!precedesNormalWrites || guaranteedCost > 0);
    }

    /** A negative {@code cost} returns budget. */
    public void consumeBudget(double cost, boolean precedesNormalWrites) {
        availableCost -= cost;
        guaranteedCost -= precedesNormalWrites ? cost : 0;
    }

    void recordLowCost(double cost) {
        recentLowCost += cost;
    }

    void recordNormalCost(double cost) {
        recentNormalCost += cost;
        contentionTime = updateTime;
    }
}
