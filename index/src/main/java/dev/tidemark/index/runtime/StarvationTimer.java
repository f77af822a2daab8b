package dev.tidemark.index.runtime;

import java.time.Duration;

/**
 * Decides when yielding work takes its minimum share from delayed searches: once it has lacked that share for {@link
 * #TIMEOUT}. A shorter peak therefore costs no search, and a lasting overload only postpones the work. One thread records
 * the intervals, and any thread may read the result.
 */
final class StarvationTimer {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private volatile double starvedSeconds;

    /**
     * Records an interval of {@code seconds}, in which searches were delayed for {@code delayedSeconds}, and yielding work
     * got {@code shareRatio} times its minimum share.
     */
    void recordInterval(double seconds, double delayedSeconds, double shareRatio) {
        double change = delayedSeconds > seconds / 2 ? seconds * Math.max(0, 1 - shareRatio) : -seconds;
        starvedSeconds = Math.clamp(starvedSeconds + change, 0, (double) TIMEOUT.toSeconds());
    }

    boolean hasExpired() {
        return starvedSeconds >= TIMEOUT.toSeconds();
    }
}
