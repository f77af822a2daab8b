package dev.tidemark.home.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** How long records and searches queue in one region, as of its latest report. Times are in seconds. Not thread-safe. */
final class RegionQueues {
    /** Beyond the base delay: the lowest recent age of the backlog, which includes the round trip and the time to apply a tick. */
    private static final double TARGET_RECORD_DELAY_SECONDS = 0.05;

    /** Beyond the round trip. Without this bound, a queue that never drains would raise the base delay in each window. */
    private static final double MAX_BASE_DELAY_SECONDS = 0.15;

    private static final double BASE_WINDOW_SECONDS = 10;

    /** The age of a replica's report varies by up to 0.1 s, so the delay is the lowest of this time. */
    private static final double FILTER_SECONDS = 0.25;

    private static final double TARGET_SEARCH_DELAY_SECONDS = 0.005;
    private static final double DRAIN_WINDOW_SECONDS = 1;
    private static final double ROUND_TRIP_WINDOW_SECONDS = 20;
    private static final double REPORT_TIMEOUT_SECONDS = 1.5;

    /** A queue that is {@code excessSeconds} over its target, or under it if negative, and drains at {@code drainRate} writes per second. */
    record RecordQueue(double excessSeconds, double drainRate) {
        static final RecordQueue NONE = new RecordQueue(0, 0);
    }

    private record Sample(double time, double seconds) {
        static final Sample NONE = new Sample(0, 0);

        double getRecentSeconds(double now) {
            return now - time > REPORT_TIMEOUT_SECONDS ? 0 : seconds;
        }
    }

    /** The lowest of the values of a time window. */
    private static final class WindowedMinimum {
        private final double windowSeconds;

        /** Ascending in both components. */
        private final Deque<Sample> samples = new ArrayDeque<>();

        WindowedMinimum(double windowSeconds) {
            this.windowSeconds = windowSeconds;
        }

        /** Returns the new minimum. */
        double addSample(double time, double seconds) {
            samples.removeIf(sample -> sample.seconds() >= seconds || time - sample.time() > windowSeconds);
            samples.addLast(new Sample(time, seconds));
            return samples.getFirst().seconds();
        }
    }

    private final WindowedMinimum roundTrips = new WindowedMinimum(ROUND_TRIP_WINDOW_SECONDS);
    private final WindowedMinimum baseDelays = new WindowedMinimum(BASE_WINDOW_SECONDS);
    private final WindowedMinimum recentDelays = new WindowedMinimum(FILTER_SECONDS);

    private Sample recordDelay = Sample.NONE;
    private double drainRate;
    private Sample searchDelay = Sample.NONE;

    /**
     * Takes the positions of a report.
     *
     * @param syncedAgeSeconds the age of the newest record that a relay has synced, which is at least a round trip
     * @param slowest the link or the copies with the oldest backlog, or null if all have an outage
     */
    void updateRecordDelay(double time, double syncedAgeSeconds, @Nullable RegionRateLimit slowest) {
        double roundTripSeconds = roundTrips.addSample(time, syncedAgeSeconds);
        if (slowest == null) {
            recordDelay = Sample.NONE;
            return;
        }
        drainRate = slowest.computeDrainRate(DRAIN_WINDOW_SECONDS);
        double delaySeconds = Math.max(0, slowest.getBacklogAgeSeconds() - roundTripSeconds);
        double baseSeconds = Math.min(MAX_BASE_DELAY_SECONDS, baseDelays.addSample(time, delaySeconds));
        recordDelay = new Sample(time, recentDelays.addSample(time, delaySeconds) - baseSeconds);
    }

    void updateSearchDelay(double time, double delaySeconds) {
        searchDelay = new Sample(time, delaySeconds);
    }

    RecordQueue getRecordQueue(double time) {
        return new RecordQueue(recordDelay.getRecentSeconds(time) - TARGET_RECORD_DELAY_SECONDS, drainRate);
    }

    boolean areSearchesDelayed(double time) {
        return searchDelay.getRecentSeconds(time) > TARGET_SEARCH_DELAY_SECONDS;
    }
}
