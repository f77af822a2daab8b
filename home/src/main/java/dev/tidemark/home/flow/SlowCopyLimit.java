package dev.tidemark.home.flow;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the write rate for a region's slowest shard copy, which the read point does not wait for, so that a long load
 * does not leave its shard with one current copy. Units are those of {@link RegionRateLimit}. Not thread-safe.
 *
 * <p>The limit starts when the copy is far behind and still falling back, and ends when it has caught up. A copy that
 * applies less than half of the original write rate counts as failed and limits nothing.
 */
final class SlowCopyLimit {
    private static final double START_BACKLOG_AGE = 10;
    private static final double END_BACKLOG_AGE = 2;
    private static final double SAMPLE_WINDOW = 5;
    private static final double RECOVERY_RATE_RATIO = 0.8;
    private static final double MIN_DRAIN_RATIO = 0.5;

    private final Deque<RegionRateLimit.Progress> samples = new ArrayDeque<>();
    private final double silenceTimeout;

    /** The write rate at which the limit started, or 0 while there is no limit. */
    private double originalRate;

    private double lastAdvanceTime;
    private double limit = Double.POSITIVE_INFINITY;

    SlowCopyLimit(double silenceTimeout) {
        this.silenceTimeout = silenceTimeout;
    }

    double getLimit(double time) {
        return samples.isEmpty() || time - samples.getLast().time() > silenceTimeout ? Double.POSITIVE_INFINITY : limit;
    }

    void updateProgress(RegionRateLimit.Progress progress) {
        double advance = samples.isEmpty()
                ? 0
                : progress.drainedCost() - samples.getLast().drainedCost();
        // A window that contains a restart or a pause would underestimate the copy's rate.
        if (advance < 0 || progress.time() - lastAdvanceTime > silenceTimeout) {
            samples.clear();
        }
        if (advance > 0) {
            lastAdvanceTime = progress.time();
        }
        samples.addLast(progress);
        RegionRateLimit.Progress oldest = samples.removeFirst();
        while (!samples.isEmpty() && progress.time() - samples.getFirst().time() >= SAMPLE_WINDOW) {
            oldest = samples.removeFirst();
        }
        samples.addFirst(oldest);
        double span = progress.time() - oldest.time();
        limit = Double.POSITIVE_INFINITY;
        if (span < SAMPLE_WINDOW || progress.backlogAge() < END_BACKLOG_AGE) {
            originalRate = 0;
            return;
        }
        double drainRate = (progress.drainedCost() - oldest.drainedCost()) / span;
        double backlogGrowthRate = (progress.backlogCost() - oldest.backlogCost()) / span;
        if (originalRate == 0 && progress.backlogAge() >= START_BACKLOG_AGE && backlogGrowthRate > 0) {
            originalRate = drainRate + backlogGrowthRate;
        }
        if (originalRate > 0 && drainRate >= MIN_DRAIN_RATIO * originalRate) {
            limit = RECOVERY_RATE_RATIO * drainRate;
        }
    }
}
