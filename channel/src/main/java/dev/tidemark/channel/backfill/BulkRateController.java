package dev.tidemark.channel.backfill;

/**
 * Finds the rate that a link has to spare. It grows, faster with each round trip without a queue, and falls below the
 * delivered rate when a queue stands; never below a tenth of all that the link delivers. Not thread-safe.
 */
final class BulkRateController {
    private static final double LIVE_TARGET_SECONDS = 0.02;

    /** Higher than the live target, because only other chunks wait in a queue that the live lane does not share. */
    private static final double BULK_TARGET_SECONDS = 0.12;

    private static final double MAX_CHUNK_SECONDS = 0.25;
    private static final double INITIAL_BYTES_PER_SECOND = 1 << 20;
    private static final double MIN_BYTES_PER_SECOND = 32 << 10;
    private static final double GUARANTEED_SHARE = 0.1;
    private static final double GROWTH_STEP = 0.015;
    private static final double MAX_GROWTH = 0.25;
    private static final double AVERAGING_SECONDS = 0.4;

    /**
     * One control interval.
     *
     * @param liveQueueSeconds the standing queueing delay of the live lane
     * @param bulkQueueSeconds the same for the bulk lane, which may have its own queue
     */
    record Sample(
            double seconds,
            double roundTripSeconds,
            long liveBytes,
            long bulkBytes,
            double chunkBytes,
            double liveQueueSeconds,
            double bulkQueueSeconds) {}

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double liveBytesPerSecond;
    private double bulkBytesPerSecond;
    private double roundsSinceDecrease = MAX_GROWTH / GROWTH_STEP;

    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    void addSample(Sample sample) {
        double weight = Math.min(1, sample.seconds() / AVERAGING_SECONDS);
        liveBytesPerSecond += weight * (sample.liveBytes() / sample.seconds() - liveBytesPerSecond);
        bulkBytesPerSecond += weight * (sample.bulkBytes() / sample.seconds() - bulkBytesPerSecond);
        // The effect of a change shows one round trip and one interval later.
        double roundSeconds = sample.roundTripSeconds() + sample.seconds();
        double rounds = sample.seconds() / roundSeconds;
        roundsSinceDecrease += rounds;
        // On a slow link one chunk delays the live stream for a whole interval, although no queue stands.
        double chunkSeconds = Math.min(MAX_CHUNK_SECONDS, sample.chunkBytes() / (liveBytesPerSecond + bytesPerSecond));
        double excessSeconds = Math.max(
                        sample.liveQueueSeconds() - LIVE_TARGET_SECONDS,
                        sample.bulkQueueSeconds() - BULK_TARGET_SECONDS)
                - chunkSeconds;
        if (bytesPerSecond > 4 * bulkBytesPerSecond + INITIAL_BYTES_PER_SECOND) {
            // A rate that is not in use has not been tested against the link.
            bytesPerSecond *= 1 - GROWTH_STEP;
        } else if (excessSeconds <= 0) {
            if (bytesPerSecond < 2 * bulkBytesPerSecond || bytesPerSecond < INITIAL_BYTES_PER_SECOND / 8) {
                bytesPerSecond *= 1 + rounds * Math.min(MAX_GROWTH, GROWTH_STEP * roundsSinceDecrease);
            }
        } else if (roundsSinceDecrease >= 1) {
            double factor = Math.clamp(1 - excessSeconds / (2 * roundSeconds), 0.5, 0.92);
            bytesPerSecond = Math.clamp(bulkBytesPerSecond, bytesPerSecond * 0.7, bytesPerSecond) * factor;
            roundsSinceDecrease = 0;
        }
        double guaranteed = GUARANTEED_SHARE * (liveBytesPerSecond + bulkBytesPerSecond);
        bytesPerSecond = Math.max(bytesPerSecond, Math.max(guaranteed, MIN_BYTES_PER_SECOND));
    }
}
