package dev.tidemark.home.flow;

/**
 * The rate of low-priority writes. It holds the longest queue of records at its target, and is lower while searches queue. Rates are in
 * write cost per second, and times in seconds. See journal/admission-classes.md. Not thread-safe, except for {@link #getRate}.
 */
public final class LowPriorityLimit {
    /** The part of {@code write.min_rate} that low-priority writes get whatever else waits. */
    private static final double GUARANTEED_RATIO = 0.25;

    /** The part of the overall limit that they may fill, so that a normal write finds budget. */
    private static final double MAX_OVERALL_RATIO = 0.9;

    /** The rate would bring a queue of records to its target in this time. It is about twice the delay of the feedback. */
    private static final double CORRECTION_SECONDS = 1;

    /** The part of the measured drain rate that the capacity approaches. The rest lets the queue drain, which renews the base delay. */
    private static final double UTILIZATION = 0.95;

    /** The time in which the capacity follows the drain rate. */
    private static final double TRACKING_SECONDS = 0.5;

    /** A shorter queue, as from a flush or a garbage collection, drains at the write rate, which says nothing about the capacity. */
    private static final double MIN_MEASUREMENT_SECONDS = 0.7;

    /** A longer queue may be a stall too, so the capacity returns at the maximum growth rate to this part of the earlier drain rate. */
    private static final double RECOVERY_RATIO = 0.85;

    /** Relative changes per second. */
    private static final double SEARCH_DECAY_RATE = 0.6;

    private static final double SEARCH_RECOVERY_RATE = 0.2;
    private static final double MIN_GROWTH_RATE = 0.03;
    private static final double MAX_GROWTH_RATE = 0.7;
    private static final double UNUSED_DECAY_RATE = 0.025;

    /** Growth rises with the square of the time since the last queue, in this unit. Its overshoot becomes the next queue. */
    private static final double PROBE_SECONDS = 8;

    /** After this time without a normal write or a delayed search, only the overall limit applies, so that a load alone loses no speed. */
    private static final double CONTENTION_TIMEOUT_SECONDS = 15;

    /** Stands for an infinite overall limit in the budget. */
    private static final double MAX_RATE = 1e7;

    private static final double AVERAGING_SECONDS = 0.5;

    private static final double BURST_SECONDS = 0.03;

    /** The estimate decays while it is above this multiple of the rate in use. */
    private static final double MAX_UNUSED_RATIO = 2;

    /** Writers that use less than this part of the limit choose their own rate. */
    private static final double MAX_BOUNDED_DEMAND_RATIO = 0.7;

    private final double minimumRate;
    private final DemandProbe demandProbe = new DemandProbe();

    /** The rate of both priorities that the regions are expected to apply without a queue. */
    private double capacity;

    /** The part of the spare capacity that searches leave. */
    private double searchRatio = 1;

    private double expectedRate;
    private volatile double rate;
    private double availableCost;
    private double guaranteedCost;
    private double recentLowCost;
    private double recentNormalCost;
    private double updateTime;
    private double queueStartTime;
    private double drainRateBeforeQueue;
    private double recoveryCapacity;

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

        // A feed of large bulks stays low, because the limit spreads out each bulk.
        double lowRate = recentLowCost / AVERAGING_SECONDS;
        if (lowRate > floorRate && lowRate < MAX_BOUNDED_DEMAND_RATIO * rate) {
            demandProbe.extendProbe(time);
        }
        double spareRate = Math.max(floorRate, capacity - normalRate);
        searchRatio = Math.clamp(
                searchRatio * Math.exp((searchesDelayed ? -SEARCH_DECAY_RATE : SEARCH_RECOVERY_RATE) * elapsed),
                demandProbe.isProbing(time) ? 1 : floorRate / spareRate,
                1);
        expectedRate = spareRate * searchRatio;
        double drainingRate = expectedRate - searchRatio * capacity * queue.excessSeconds() / CORRECTION_SECONDS;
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
        double maxCapacity = Math.max(usableRate, capacity * Math.exp(-UNUSED_DECAY_RATE * elapsed));
        if (queue.excessSeconds() <= 0) {
            queueStartTime = updateTime;
            drainRateBeforeQueue = queue.drainRate();
            capacity = Math.max(capacity, Math.min(queue.drainRate(), recentNormalCost / AVERAGING_SECONDS));
        } else if (updateTime - queueStartTime >= MIN_MEASUREMENT_SECONDS) {
            recoveryCapacity = RECOVERY_RATIO * drainRateBeforeQueue;
            congestionTime = updateTime;
            // A region also passes positions without any work, as at a jump.
            double drainRate = Math.clamp(queue.drainRate(), minimumRate, maxCapacity);
            capacity += (UTILIZATION * drainRate - capacity) * Math.min(1, elapsed / TRACKING_SECONDS);
            return;
        }
        double probeRate = searchRatio < 1 ? 0 : Math.pow((updateTime - congestionTime) / PROBE_SECONDS, 2);
        double growthRate =
                capacity < recoveryCapacity ? MAX_GROWTH_RATE : Math.min(MAX_GROWTH_RATE, MIN_GROWTH_RATE + probeRate);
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
    }

    /** Records that a low-priority write has got status 429 for lack of capacity. */
    public void recordRefusal() {
        if (searchRatio < 1) {
            demandProbe.recordRefusal(updateTime);
        }
    }

    /** Records the size of the unanswered low-priority requests when one arrives. */
    public void recordBacklog(long backlogBytes) {
        demandProbe.recordBacklog(updateTime, backlogBytes);
    }

    /** Records a request whose lag the low-priority writes must not raise. */
    public void recordContention() {
        contentionTime = updateTime;
    }
}
