package dev.tidemark.channel.stream;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Paces one subscription across a WAN link. A link's queue may hold only tens of milliseconds, and TCP forwards a
 * burst as it is written, so an unpaced replay loses packets, and with them the heartbeats. The rate changes only in a
 * round trip in which it was the limit, and always exceeds the log's own rate, so a queue that other traffic causes
 * cannot starve the stream. Not thread-safe.
 */
final class SendPacer {
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(20).toNanos();
    private static final long SAMPLE_START_NANOS = Duration.ofMillis(40).toNanos();
    private static final long SAMPLE_END_NANOS = Duration.ofMillis(120).toNanos();
    private static final double INITIAL_BYTES_PER_SECOND = 16e6;
    private static final double MIN_BYTES_PER_SECOND = 256 << 10;
    private static final double MIN_RATE_FACTOR = 1.3;
    private static final double BURST_SECONDS = 0.015;

    // A brief backlog is a burst of writes. Waiting here costs it milliseconds, and a loss would cost a round trip.
    private static final long SMOOTHING_NANOS = Duration.ofMillis(120).toNanos();
    private static final double SMOOTHING_RATE_FACTOR = 1.4;
    private static final double MIN_SMOOTHING_BYTES_PER_SECOND = 4e6;

    private static final double MIN_DECREASE_FACTOR = 0.85;
    private static final double DRAIN_NANOS = 1e9;
    private static final double GROWTH_STEP = 0.01;
    private static final double MAX_GROWTH = 0.08;

    /** The bytes in flight cover this much more than a round trip: the time that TCP takes to repair a loss. */
    private static final double WINDOW_MARGIN_SECONDS = 0.5;

    private static final double NANOS_PER_SECOND = 1e9;

    private final LongSupplier logBytesPerSecond;
    private final RunningMinimum baseRoundTrip = new RunningMinimum();
    private long baseNanos;
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double growth = MAX_GROWTH;
    private double budgetBytes = INITIAL_BYTES_PER_SECOND * BURST_SECONDS;
    private double previousDeliveredBytesPerSecond;
    private long refillNanos;
    private long roundStartNanos;
    private long roundStartReceivedBytes;
    private long roundMinimumNanos = Long.MAX_VALUE;
    private boolean limited;
    private boolean waiting;
    private long waitStartNanos;

    SendPacer(LongSupplier logBytesPerSecond, long nowNanos) {
        this.logBytesPerSecond = logBytesPerSecond;
        refillNanos = nowNanos;
        roundStartNanos = nowNanos;
    }

    /** Returns whether a frame may be sent now. A retransmission adds nothing in flight, and passes 0. */
    boolean tryAdmit(long inFlightBytes, long nowNanos) {
        double rate = getBytesPerSecond();
        double smoothRate = Math.min(
                rate, Math.max(MIN_SMOOTHING_BYTES_PER_SECOND, SMOOTHING_RATE_FACTOR * logBytesPerSecond.getAsLong()));
        boolean backlogged = waiting && nowNanos - waitStartNanos > SMOOTHING_NANOS;
        double refillRate = backlogged ? rate : smoothRate;

        budgetBytes = Math.min(
                refillRate * BURST_SECONDS, budgetBytes + refillRate * (nowNanos - refillNanos) / NANOS_PER_SECOND);
        refillNanos = nowNanos;
        limited |= backlogged && budgetBytes <= 0;
        waitStartNanos = waiting ? waitStartNanos : nowNanos;
        waiting |= budgetBytes <= 0;
        return budgetBytes > 0 && inFlightBytes < rate * (baseNanos / NANOS_PER_SECOND + WINDOW_MARGIN_SECONDS);
    }

    /** Records that everything in the log has been sent. */
    void endBacklog() {
        waiting = false;
    }

    void chargeBytes(long bytes) {
        budgetBytes -= bytes;
    }

    /** Records the acknowledgement of a message, at which the subscriber had {@code receivedBytes} in total. */
    void recordRoundTrip(long sentNanos, long receivedBytes, long nowNanos) {
        baseNanos = baseRoundTrip.addSample(nowNanos - sentNanos, nowNanos);
        // Only a message that was sent some time after the last change shows its effect.
        if (sentNanos - roundStartNanos < SAMPLE_START_NANOS) {
            return;
        }
        roundMinimumNanos = Math.min(roundMinimumNanos, nowNanos - sentNanos);
        if (sentNanos - roundStartNanos < SAMPLE_END_NANOS) {
            return;
        }
        if (limited) {
            updateRate((receivedBytes - roundStartReceivedBytes) * NANOS_PER_SECOND / (nowNanos - roundStartNanos));
        }
        roundStartNanos = nowNanos;
        roundStartReceivedBytes = receivedBytes;
        roundMinimumNanos = Long.MAX_VALUE;
        limited = false;
    }

    private void updateRate(double deliveredBytesPerSecond) {

        double rate = getBytesPerSecond();
        long queueNanos = roundMinimumNanos - baseNanos;
        // A loss holds deliveries back in one round, and releases them in the next.
        double capacity = Math.max(deliveredBytesPerSecond, previousDeliveredBytesPerSecond);
        previousDeliveredBytesPerSecond = deliveredBytesPerSecond;
        if (queueNanos > TARGET_DELAY_NANOS) {
            bytesPerSecond =
                    Math.max(MIN_DECREASE_FACTOR, 1 - queueNanos / DRAIN_NANOS) * Math.clamp(capacity, rate / 4, rate);
            growth = 0;
        } else {
            growth = Math.min(MAX_GROWTH, growth + GROWTH_STEP);
            // A rate that is mostly unused has not been tested against the link.
            bytesPerSecond = rate < 3 * deliveredBytesPerSecond ? rate * (1 + growth) : rate;
        }
    }

    private double getBytesPerSecond() {
        return Math.max(
                bytesPerSecond, Math.max(MIN_BYTES_PER_SECOND, MIN_RATE_FACTOR * logBytesPerSecond.getAsLong()));
    }
}
