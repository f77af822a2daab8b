package dev.tidemark.home.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** How long records and searches queue in one region, as of its latest report. Times are in seconds. Not thread-safe. */
final class RegionQueues {
    /** Beyond the round trip. It includes the age of a replica's report, which is up to 0.1 s. */
    private static final double TARGET_RECORD_DELAY_SECONDS = 0.15;

    private static final double TARGET_SEARCH_DELAY_SECONDS = 0.005;
    private static final double DRAIN_WINDOW_SECONDS = 1;
    private static final double ROUND_TRIP_WINDOW_SECONDS = 20;
    private static final double REPORT_TIMEOUT_SECONDS = 1.5;

    /** A queue that is {@code excessSeconds} over its target, and drains at {@code drainRate} writes per second. */
    record RecordQueue(double excessSeconds, double drainRate) {
        static final RecordQueue NONE = new RecordQueue(0, 0);
    }

    private record Sample(double time, double seconds) {
        static final Sample NONE = new Sample(0, 0);

        double getRecentSeconds(double now) {
            return now - time > REPORT_TIMEOUT_SECONDS ? 0 : seconds;
        }
    }

    /** Ascending in both components, so the first is the minimum of the window. */
    private final Deque<Sample> roundTrips = new ArrayDeque<>();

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
        roundTrips.removeIf(
                sample -> sample.seconds() >= syncedAgeSeconds || time - sample.time() > ROUND_TRIP_WINDOW_SECONDS);
        roundTrips.addLast(new Sample(time, syncedAgeSeconds));
        drainRate = slowest == null ? 0 : slowest.computeDrainRate(DRAIN_WINDOW_SECONDS);
        recordDelay = slowest == null
                ? Sample.NONE
                : new Sample(
                        time,
                        slowest.getBacklogAgeSeconds() - roundTrips.getFirst().seconds());
    }

    void updateSearchDelay(double time, double delaySeconds) {
        searchDelay = new Sample(time, delaySeconds);
    }

    RecordQueue getRecordQueue(double time) {
        return new RecordQueue(
                Math.max(0, recordDelay.getRecentSeconds(time) - TARGET_RECORD_DELAY_SECONDS), drainRate);
    }

    boolean areSearchesDelayed(double time) {
        return searchDelay.getRecentSeconds(time) > TARGET_SEARCH_DELAY_SECONDS;
    }
}
