package dev.tidemark.channel.backfill;

/**
 * Finds the rate that a link has to spare, without overflowing a queue of 50 ms for longer than a round trip. It
 * approaches the capacity slowly, stays below it for most of the time, and leaves the live lane its recent rate. The
 * result is never less than a tenth of all that the link delivers. Not thread-safe. See journal/bulk-pacing.md.
 */
public final class BulkRateController {
    private static final double LIVE_TARGET_SECONDS = 0.008;
    private static final double BULK_TARGET_SECONDS = 0.02;

    /** TCP may pace a chunk at the rate of its own connection. */
    private static final int STRIPE_COUNT = 4;

    private static final double MAX_CHUNK_SECONDS = 0.25;
    private static final double INITIAL_BYTES_PER_SECOND = 1 << 20;
    private static final double MIN_BYTES_PER_SECOND = 32 << 10;

    /** Slightly over a tenth, because a standing queue keeps the delivered rate below the limit. */
    private static final double GUARANTEED_SHARE = 0.11;

    // Per round, as shares of both lanes' rate. An excess of 1% adds 3.5 ms of queue in each round of 350 ms.
    private static final double GROWTH_STEP = 0.0003;
    private static final double MAX_GROWTH = 0.02;

    /** Applies to the part of the bulk rate above twice the live rate, once the growth is at its maximum. */
    private static final double FAST_GROWTH = 0.2;

    private static final double DECREASE_FACTOR = 0.85;

    /** The limit yields at once and in proportion to the excess delay, down to this factor, and returns with it. */
    private static final double MIN_DRAIN_FACTOR = 0.3;

    private static final double DRAIN_SECONDS = 0.04;

    /** A delay that lasts or returns within this many rounds of a decrease shows that the decrease was too small. */
    private static final double MIN_DECREASE_ROUNDS = 3;

    private static final double REPEATED_DECREASE_ROUNDS = 8;
    private static final double AVERAGING_SECONDS = 0.5;
    private static final double LIVE_INCREASE_SECONDS = 2;
    private static final double LIVE_DECREASE_SECONDS = 15;

    /**
     * One control interval.
     *
     * @param liveQueueSeconds the standing queueing delay of the live lane
     * @param bulkQueueSeconds the same for the bulk lane, which may have its own queue
     */
    public record Sample(
            double seconds,
            double roundTripSeconds,
            long liveBytes,
            long bulkBytes,
            double chunkBytes,
            double liveQueueSeconds,
            double bulkQueueSeconds) {}

    // All rates are in bytes per second.
    private double limit = INITIAL_BYTES_PER_SECOND;
    private double spareRate = INITIAL_BYTES_PER_SECOND;
    private double reservedLiveRate;
    private double liveRate;
    private double bulkRate;
    private double previousExcessSeconds;
    private double roundsSinceDecrease = MAX_GROWTH / GROWTH_STEP;

    public double getBytesPerSecond() {
        return limit;
    }

    public void addSample(Sample sample) {
        double weight = Math.min(1, sample.seconds() / AVERAGING_SECONDS);
        liveRate += weight * (sample.liveBytes() / sample.seconds() - liveRate);
        bulkRate += weight * (sample.bulkBytes() / sample.seconds() - bulkRate);
        // The effect of a change shows one round trip and one interval later.
        double rounds = sample.seconds() / (sample.roundTripSeconds() + sample.seconds());
        roundsSinceDecrease += rounds;
        // One interval alone may show a pause of either process.
        double latestExcessSeconds = computeExcessSeconds(sample);
        double excessSeconds = Math.min(previousExcessSeconds, latestExcessSeconds);
        previousExcessSeconds = latestExcessSeconds;
        double reservationChange = updateLiveReservation(sample.seconds());
        if (sample.bulkBytes() == 0 && bulkRate < limit / 8) {
            // A rate that is not in use has not been tested against the link. It returns to the initial one.
            spareRate += (INITIAL_BYTES_PER_SECOND - spareRate) * Math.min(1, sample.seconds() / LIVE_DECREASE_SECONDS);
        } else if (excessSeconds <= 0) {
            spareRate += rounds * computeGrowth() - reservationChange;
        } else if (roundsSinceDecrease >= MIN_DECREASE_ROUNDS) {
            double minimumRate = roundsSinceDecrease < REPEATED_DECREASE_ROUNDS ? 0.7 * spareRate : spareRate;
            spareRate = DECREASE_FACTOR * Math.clamp(bulkRate, minimumRate, spareRate);
            roundsSinceDecrease = 0;
        }
        double guaranteedRate = Math.max(GUARANTEED_SHARE * (liveRate + bulkRate), MIN_BYTES_PER_SECOND);
        spareRate = Math.max(spareRate, guaranteedRate);
        double drainFactor = Math.clamp(1 - latestExcessSeconds / DRAIN_SECONDS, MIN_DRAIN_FACTOR, 1);
        limit = Math.max(drainFactor * spareRate, guaranteedRate);
    }

    /** Returns the change. It falls slowly, because the capacity that flow control frees is soon needed again. */
    private double updateLiveReservation(double seconds) {
        double timeConstant = liveRate < 0.8 * reservedLiveRate ? LIVE_DECREASE_SECONDS : LIVE_INCREASE_SECONDS;
        double change = (liveRate - reservedLiveRate) * Math.min(1, seconds / timeConstant);
        reservedLiveRate += change;
        return change;
    }

    /** On a slow link one chunk delays what follows it, although no queue stands. */
    private double computeExcessSeconds(Sample sample) {
        double sharedSeconds = Math.min(MAX_CHUNK_SECONDS, sample.chunkBytes() / (liveRate + spareRate));
        double ownSeconds = Math.min(MAX_CHUNK_SECONDS, STRIPE_COUNT * sample.chunkBytes() / spareRate);
        return Math.max(
                sample.liveQueueSeconds() - LIVE_TARGET_SECONDS - sharedSeconds / 2,
                sample.bulkQueueSeconds() - BULK_TARGET_SECONDS - ownSeconds);
    }

    /** Only a rate that is in use grows. */
    private double computeGrowth() {
        double totalRate = reservedLiveRate + spareRate;
        if (totalRate - liveRate - bulkRate > totalRate / 5 + INITIAL_BYTES_PER_SECOND / 4) {
            return 0;
        }
        double growth = GROWTH_STEP * roundsSinceDecrease;
        return growth < MAX_GROWTH
                ? growth * totalRate
                : Math.max(MAX_GROWTH * totalRate, FAST_GROWTH * (spareRate - 2 * reservedLiveRate));
    }
}
