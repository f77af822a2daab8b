package dev.tidemark.index.runtime;

/**
 * Finds the CPU time that live replication and searches leave over on one node (I7). The limit grows linearly while
 * neither is delayed, and otherwise falls below the time in use; never below a tenth of the cores. The signal is the
 * delay itself, so it also covers merges, garbage collection and other tenants. The limit also leaves some of the
 * machine idle, because a saturated one delays searches outside this process too. Not thread-safe.
 */
final class BulkCpuController {
    /** A third of the 750 ms of lag that a rebuild may cause remains for the node, and spikes need a margin. */
    private static final double APPLY_DELAY_TARGET_SECONDS = 0.15;

    private static final double SEARCH_WAIT_TARGET_SECONDS = 0.002;
    private static final double GUARANTEED_SHARE = 0.1;

    /** With less, a full window of chunks would wait for longer than the timeout of a local scan. */
    private static final double MIN_CORES = 0.5;

    private static final double GROWTH_SHARE_PER_SECOND = 0.1;
    private static final double HEADROOM_GAIN_PER_SECOND = 2;
    private static final double DECREASE_FACTOR = 0.75;

    /**
     * One control interval.
     *
     * @param usedCores the CPU time of the bulk tasks, per second
     * @param headroomCores the idle cores beyond the reserve for searches, or the lack of them
     * @param applyDelaySeconds the longest time from the arrival of a live batch until a serving shard had applied it
     * @param searchWaitSeconds the mean time that a search waited for a thread and a core
     */
    record Sample(
            double seconds,
            double usedCores,
            double headroomCores,
            double applyDelaySeconds,
            double searchWaitSeconds) {}

    private final int coreCount;
    private final double guaranteedCores;
    private double limitCores;

    BulkCpuController(int coreCount) {
        this.coreCount = coreCount;
        guaranteedCores = Math.max(MIN_CORES, GUARANTEED_SHARE * coreCount);
        limitCores = guaranteedCores;
    }

    double getLimitCores() {
        return limitCores;
    }

    /** Returns whether the limit is the guaranteed share, and so includes no time that live work leaves over. */
    boolean isAtGuarantee() {
        return limitCores <= guaranteedCores;
    }

    void addSample(Sample sample) {
        boolean delayed = sample.applyDelaySeconds() > APPLY_DELAY_TARGET_SECONDS
                || sample.searchWaitSeconds() > SEARCH_WAIT_TARGET_SECONDS;
        double growth = GROWTH_SHARE_PER_SECOND * coreCount * sample.seconds();
        if (delayed) {
            limitCores *= DECREASE_FACTOR;
        } else {
            // A limit that is not in use has not been tested, and would admit a burst. An interval of over a second
            // includes the idle time between two backfills.
            boolean inUse = limitCores < 2 * sample.usedCores() + guaranteedCores && growth < guaranteedCores;
            limitCores += inUse
                    ? Math.min(growth, sample.headroomCores() * HEADROOM_GAIN_PER_SECOND * sample.seconds())
                    : -growth;
        }
        limitCores = Math.clamp(limitCores, guaranteedCores, coreCount);
    }
}
