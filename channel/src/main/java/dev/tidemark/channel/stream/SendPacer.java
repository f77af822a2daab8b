package dev.tidemark.channel.stream;

import java.time.Duration;

/**
 * Paces one subscription across a WAN link. A link's queue may hold only tens of milliseconds, and TCP forwards a
 * burst as it is written, so sending more than the link delivers loses packets, and with them the heartbeats. The rate
 * therefore follows what the link delivers, never what the log demands. See journal/bulk-pacing.md. Not thread-safe.
 */
final class SendPacer {
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(20).toNanos();

    /** A backfill, TCP's own pacing or a busy host causes a shorter delay, although the link has capacity for the log. */
    private static final long SATURATED_DELAY_NANOS = Duration.ofMillis(150).toNanos();

    /** The time beyond a round trip in which TCP repairs a loss. Sending stops while the link is silent for longer. */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private static final long SAMPLE_START_NANOS = Duration.ofMillis(40).toNanos();
    private static final long SAMPLE_END_NANOS = Duration.ofMillis(120).toNanos();
    private static final double MIN_BYTES_PER_SECOND = 32 << 10;
    private static final double BURST_SECONDS = 0.015;
    private static final int PROBE_BYTES = 64 << 10;

    /** A further probe takes this long at the rate that the previous one has shown. */
    private static final double PROBE_SECONDS = 0.2;

    private static final double INITIAL_BYTES_PER_SECOND = 16e6;

    // A brief backlog is a burst of writes. Waiting here costs it milliseconds, and a loss would cost a round trip.
    private static final long SMOOTHING_NANOS = Duration.ofMillis(120).toNanos();
    private static final double SMOOTHING_RATE_FACTOR = 1.4;
    private static final double MIN_SMOOTHING_BYTES_PER_SECOND = 4e6;

    /** TCP delivers far less than the link's capacity for up to this long, in slow start or after several losses. */
    private static final Duration FLOOR_WINDOW = Duration.ofSeconds(4);

    private static final double MIN_DECREASE_FACTOR = 0.85;
    private static final double GROWTH_STEP = 0.01;
    private static final double MAX_GROWTH = 0.08;

    /** A rate below the initial one grows faster, so that it soon finds a link that has been repaired. */
    private static final double MAX_RECOVERY_GROWTH = 0.5;

    private static final double NANOS_PER_SECOND = 1e9;

    private final LogRate logRate;
    private final RunningMinimum baseRoundTrip = new RunningMinimum();
    private long baseNanos;
    private double bytesPerSecond;
    private double growth = MAX_GROWTH;

    /** Rates that the link has recently carried, including the headroom of a stream without a backlog. */
    private final WindowedMaximum floorBytesPerSecond = new WindowedMaximum(FLOOR_WINDOW);

    private double budgetBytes;
    private double previousDeliveredBytesPerSecond;
    private long refillNanos;
    private long roundStartNanos;
    private long roundStartReceivedBytes;
    private long roundMinimumNanos = Long.MAX_VALUE;
    private boolean limited;
    private boolean blocked;
    private boolean previouslyConstrained;
    private boolean probing;
    private long probeEndBytes = PROBE_BYTES;
    private double probedBytesPerSecond;
    private boolean waiting;
    private long waitStartNanos;

    /** A subscriber whose {@code afterSeqNo} is not recent may have a slow link, which a probe measures first. */
    SendPacer(LogRate logRate, long afterSeqNo, long nowNanos) {
        this.logRate = logRate;
        probing = !logRate.isRecent(afterSeqNo);
        double carriedRate = probing ? 0 : SMOOTHING_RATE_FACTOR * logRate.getSustainedBytesPerSecond();
        bytesPerSecond = Math.max(INITIAL_BYTES_PER_SECOND, floorBytesPerSecond.addSample(carriedRate, nowNanos));
        budgetBytes = bytesPerSecond * BURST_SECONDS;
        refillNanos = nowNanos;
        roundStartNanos = nowNanos;
    }

    /** Returns whether a new frame may follow {@code sentBytes}. The oldest in flight was sent {@code inFlightNanos} ago. */
    boolean tryAdmit(long sentBytes, long inFlightNanos, long nowNanos) {
        // The probe starts with its first frame, which may wait for the disk.
        roundStartNanos = probing && sentBytes == 0 ? nowNanos : roundStartNanos;
        boolean overdue = inFlightNanos > baseNanos + MAX_DELAY_NANOS;
        blocked |= overdue;
        return refillBudget(nowNanos) && !overdue && !(probing && sentBytes >= probeEndBytes);
    }

    /** Returns whether the rate permits a frame now, which is all that a retransmission needs. */
    boolean refillBudget(long nowNanos) {
        boolean backlogged = waiting && nowNanos - waitStartNanos > SMOOTHING_NANOS;
        double smoothRate =
                Math.max(MIN_SMOOTHING_BYTES_PER_SECOND, SMOOTHING_RATE_FACTOR * logRate.getPeakBytesPerSecond());
        double refillRate = backlogged ? bytesPerSecond : Math.min(bytesPerSecond, smoothRate);
        budgetBytes = Math.min(
                refillRate * BURST_SECONDS, budgetBytes + refillRate * (nowNanos - refillNanos) / NANOS_PER_SECOND);
        refillNanos = nowNanos;
        limited |= backlogged && budgetBytes <= 0;
        waitStartNanos = waiting ? waitStartNanos : nowNanos;
        waiting |= budgetBytes <= 0;
        return budgetBytes > 0;
    }

    /** Records that everything in the log has been sent. */
    void endBacklog() {
        waiting = false;
        probing = false;
    }

    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    void chargeBytes(long bytes) {
        budgetBytes -= bytes;
    }

    /** Records the acknowledgement of a message, at which the subscriber had {@code receivedBytes} in total. */
    void recordRoundTrip(long sentNanos, long receivedBytes, long nowNanos) {
        baseNanos = baseRoundTrip.addSample(nowNanos - sentNanos, nowNanos);
        if (probing) {
            if (receivedBytes >= probeEndBytes) {
                finishProbe(receivedBytes, nowNanos);
            }
            return;
        }
        // Only a message that was sent some time after the last change shows its effect.
        if (sentNanos - roundStartNanos < SAMPLE_START_NANOS) {
            return;
        }
        roundMinimumNanos = Math.min(roundMinimumNanos, nowNanos - sentNanos);
        // At a low rate, one round trip contains too few frames to measure.
        if (sentNanos - roundStartNanos < SAMPLE_END_NANOS
                || (limited && receivedBytes - roundStartReceivedBytes < PROBE_BYTES)) {
            return;
        }
        double deliveredBytesPerSecond =
                (receivedBytes - roundStartReceivedBytes) * NANOS_PER_SECOND / (nowNanos - roundStartNanos);
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, computeNextRate(deliveredBytesPerSecond, nowNanos));
        previousDeliveredBytesPerSecond = deliveredBytesPerSecond;
        startRound(receivedBytes, nowNanos);
    }

    /** A small probe mostly measures delays, such as TCP's timeouts after an outage, so probes repeat while they gain. */
    private void finishProbe(long receivedBytes, long nowNanos) {
        long transferNanos = nowNanos - roundStartNanos - baseNanos - SAMPLE_START_NANOS;
        double measuredRate = (receivedBytes - roundStartReceivedBytes) * NANOS_PER_SECOND / Math.max(1, transferNanos);
        probing = measuredRate < bytesPerSecond && measuredRate > (1 + MAX_RECOVERY_GROWTH) * probedBytesPerSecond;
        probedBytesPerSecond = Math.max(probedBytesPerSecond, measuredRate);
        if (probing) {
            probeEndBytes = receivedBytes + Math.max(PROBE_BYTES, (long) (measuredRate * PROBE_SECONDS));
        } else {
            bytesPerSecond = Math.clamp(probedBytesPerSecond, MIN_BYTES_PER_SECOND, bytesPerSecond);
        }
        startRound(receivedBytes, nowNanos);
    }

    private void startRound(long receivedBytes, long nowNanos) {
        roundStartNanos = nowNanos;
        roundStartReceivedBytes = receivedBytes;
        roundMinimumNanos = Long.MAX_VALUE;
        previouslyConstrained = limited || blocked;
        limited = false;
        blocked = false;
    }

    private double computeNextRate(double deliveredBytesPerSecond, long nowNanos) {
        // The first such round does not measure the link. It mostly delivers what was sent before the backlog, or
        // contains a pause of the subscriber.
        boolean backlogged = (limited || blocked) && previouslyConstrained;
        long queueNanos = roundMinimumNanos - baseNanos;
        double steadyRate = Math.min(deliveredBytesPerSecond, previousDeliveredBytesPerSecond);
        double carriedRate = (backlogged ? MIN_DECREASE_FACTOR : SMOOTHING_RATE_FACTOR) * steadyRate;
        if (!blocked && queueNanos < SATURATED_DELAY_NANOS) {
            double catchUpRate =
                    SMOOTHING_RATE_FACTOR * Math.min(steadyRate, (double) logRate.getSustainedBytesPerSecond());
            carriedRate = Math.max(carriedRate, catchUpRate);
        }
        double floorRate = Math.min(
                floorBytesPerSecond.addSample(carriedRate, nowNanos),
                SMOOTHING_RATE_FACTOR * logRate.getPeakBytesPerSecond());
        // A link that blocks no longer carries the floor.
        return backlogged
                ? Math.max(blocked ? 0 : floorRate, computeRateFromDelay(deliveredBytesPerSecond, queueNanos))
                : Math.max(bytesPerSecond, carriedRate);
    }

    private double computeRateFromDelay(double deliveredBytesPerSecond, long queueNanos) {
        // On a slow link, a single frame delays the next message.
        double targetNanos = TARGET_DELAY_NANOS
                + Math.min((double) SAMPLE_END_NANOS, PROBE_BYTES * NANOS_PER_SECOND / bytesPerSecond);
        if (queueNanos > targetNanos) {
            // A loss holds deliveries back in one round, and releases them in the next.
            double capacity = Math.max(deliveredBytesPerSecond, previousDeliveredBytesPerSecond);
            double drainingRate = Math.max(MIN_DECREASE_FACTOR, 1 - queueNanos / NANOS_PER_SECOND) * capacity;
            growth /= 2;
            return Math.min(bytesPerSecond, drainingRate);
        }
        growth = bytesPerSecond < INITIAL_BYTES_PER_SECOND
                ? Math.min(MAX_RECOVERY_GROWTH, growth * (1 + MAX_RECOVERY_GROWTH) + GROWTH_STEP)
                : Math.min(MAX_GROWTH, growth + GROWTH_STEP);
        // A rate that is mostly unused has not been tested against the link.
        if (bytesPerSecond >= SMOOTHING_RATE_FACTOR * (1 + growth) * deliveredBytesPerSecond) {
            return bytesPerSecond;
        }
        // The sample is taken early in the round, so half of the target delay already shows a full link.
        return bytesPerSecond * (1 + growth * Math.max(0, 1 - 2.0 * queueNanos / targetNanos));
    }
}
