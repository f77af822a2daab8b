package dev.tidemark.home.flow;

import dev.tidemark.home.flow.RegionRateLimit.Progress;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits the write rate for a region or a copy that is behind, only if it would otherwise never catch up: it is still
 * falling back, and no longer getting faster, as a restarted process does while its code is compiled. The limit ends
 * when it has caught up, or has become faster than the original write rate. Units are those of {@link RegionRateLimit}.
 * Not thread-safe.
 */
final class CatchUpLimit {
    private static final double SAMPLE_WINDOW = 6;
    private static final double MIN_SPEEDUP_RATIO = 1.05;
    private static final double RECOVERY_RATE_RATIO = 0.65;
    private static final double END_BACKLOG_AGE = 1;

    /** A replica that is behind skips ticks, and so advances in large steps. */
    private static final double STALL_TIME = 4;

    /** Covers two windows. */
    private final List<Progress> samples = new ArrayList<>();

    private final double startBacklogAge;
    private final double minDrainRatio;

    /** Home always admits this rate, so no limit helps a copy that is slower. */
    private final double minimumRate;

    /** The write rate at which the limit started, or 0 while there is no limit. */
    private double originalRate;

    private double lastAdvanceTime;
    private double limit = Double.POSITIVE_INFINITY;

    private CatchUpLimit(double startBacklogAge, double minDrainRatio, double minimumRate) {
        this.minimumRate = minimumRate;
        this.startBacklogAge = startBacklogAge;
        this.minDrainRatio = minDrainRatio;
    }

    static CatchUpLimit createForRegion(double minimumRate) {
        return new CatchUpLimit(END_BACKLOG_AGE, 0, minimumRate);
    }

    /**
     * For the second most advanced copy of each shard. The read point does not wait for it, so the limit only bounds
     * the time to fail over to it. At less than half of the write rate, it counts as failed.
     */
    static CatchUpLimit createForSecondCopy(double minimumRate) {
        return new CatchUpLimit(60, 0.5, minimumRate);
    }

    double getLimit() {
        return limit;
    }

    void updateProgress(Progress progress) {
        double advance = samples.isEmpty()
                ? 0
                : progress.drainedCost() - samples.getLast().drainedCost();
        // A window that contains a restart or a pause would underestimate the rate, and slower writes would help
        // neither.
        if (advance < 0 || progress.time() - lastAdvanceTime > STALL_TIME || progress.backlogAge() < END_BACKLOG_AGE) {
            samples.clear();
        }
        if (advance > 0) {
            lastAdvanceTime = progress.time();
        }
        samples.add(progress);
        int oldestIndex = findSampleBefore(progress.time() - 2 * SAMPLE_WINDOW);
        limit = Double.POSITIVE_INFINITY;
        if (oldestIndex < 0) {
            originalRate = 0;
            return;
        }
        samples.subList(0, oldestIndex).clear();
        Progress middle = samples.get(findSampleBefore(progress.time() - SAMPLE_WINDOW));
        double drainRate = computeDrainRate(middle, progress);
        double backlogGrowthRate = (progress.backlogCost() - middle.backlogCost()) / (progress.time() - middle.time());
        if (drainRate > MIN_SPEEDUP_RATIO * originalRate) {
            boolean fallsBack = progress.backlogAge() >= startBacklogAge && backlogGrowthRate >= 0;
            boolean speedsUp = drainRate > MIN_SPEEDUP_RATIO * computeDrainRate(samples.getFirst(), middle);
            originalRate = fallsBack && !speedsUp ? drainRate + backlogGrowthRate : 0;
        }
        if (originalRate > 0 && drainRate >= Math.max(minimumRate, minDrainRatio * originalRate)) {
            limit = RECOVERY_RATE_RATIO * drainRate;
        }
    }

    /** Returns the index of the last sample at or before {@code time}, or -1. */
    private int findSampleBefore(double time) {
        int index = -1;
        while (samples.get(index + 1).time() <= time) {
            index++;
        }
        return index;
    }

    private static double computeDrainRate(Progress start, Progress end) {
        return end.time() == start.time() ? 0 : (end.drainedCost() - start.drainedCost()) / (end.time() - start.time());
    }
}
