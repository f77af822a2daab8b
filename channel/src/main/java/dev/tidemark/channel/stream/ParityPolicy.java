package dev.tidemark.channel.stream;

import dev.tidemark.transport.Lane;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a WAN stream is sent with parity: while its link loses packets, and is not full. See journal/packet-loss.md. Not thread-safe.
 */
final class ParityPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(ParityPolicy.class);

    /** Exceeds the time in which TCP repairs one loss. */
    private static final long MAX_LAG_NANOS = Duration.ofMillis(350).toNanos();

    /** Without parity, a lost retransmission exceeds that lag for less than this time, and a full link for longer. */
    private static final long SATURATION_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long CONNECT_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long CONNECTING_NANOS = Lane.CODED_CONNECTION_COUNT * CONNECT_INTERVAL_NANOS
            + Duration.ofMillis(1300).toNanos();

    /** The share of the stream that has parity rises during this time, because the lane's connections are in slow start. */
    private static final long RAMP_NANOS = Duration.ofMillis(1500).toNanos();

    private static final int RAMP_STEP_COUNT = 20;

    private static final long OBSERVATION_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long MAX_LOSS_INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();
    private static final long LOSS_EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(16).toNanos();

    private enum State {
        /** No recent loss, or the link is full. */
        OFF,
        /** Losses have begun. */
        OBSERVING,
        /** Losses have continued, so the connections for parity open. */
        CONNECTING,
        ACTIVE,
        /** The stream has fallen behind with parity, for which the link may lack the capacity. */
        SUSPENDED
    }

    private final String subscriberNode;
    private int connectionCount;
    private State state = State.OFF;
    private long stateStartNanos;
    private long lateMessageCount;
    private long lastLossNanos;
    private long lastCurrentNanos;
    private long backoffNanos;

    ParityPolicy(String subscriberNode, long nowNanos) {
        this.subscriberNode = subscriberNode;
        lastLossNanos = nowNanos - LOSS_EXPIRY_NANOS;
        lastCurrentNanos = nowNanos;
    }

    /** Returns whether to send a message on {@link Lane#CODED} now, which opens one of its connections. */
    boolean tryOpenConnection(long nowNanos) {
        boolean due =
                state == State.CONNECTING && nowNanos - stateStartNanos >= connectionCount * CONNECT_INTERVAL_NANOS;
        connectionCount += due ? 1 : 0;
        return due;
    }

    boolean shouldEncode(long nowNanos) {
        long elapsedNanos = nowNanos - stateStartNanos;
        return state == State.ACTIVE && elapsedNanos % (RAMP_NANOS / RAMP_STEP_COUNT) < elapsedNanos / RAMP_STEP_COUNT;
    }

    void recordLateMessages(long totalCount, long nowNanos) {
        if (totalCount > lateMessageCount) {
            lateMessageCount = totalCount;
            lastLossNanos = nowNanos;
        }
    }

    /** {@code lagNanos} excludes the propagation delay. */
    void updateState(long lagNanos, long nowNanos) {
        lastCurrentNanos = lagNanos <= MAX_LAG_NANOS ? nowNanos : lastCurrentNanos;
        boolean saturated = nowNanos - lastCurrentNanos > SATURATION_NANOS;
        boolean eligible = !saturated && nowNanos - lastLossNanos < MAX_LOSS_INTERVAL_NANOS;
        long elapsedNanos = nowNanos - stateStartNanos;
        State next = switch (state) {
            case OFF -> eligible ? State.OBSERVING : state;
            case OBSERVING -> !eligible ? State.OFF : elapsedNanos < OBSERVATION_NANOS ? state : State.CONNECTING;
            case CONNECTING -> !eligible ? State.OFF : elapsedNanos < CONNECTING_NANOS ? state : State.ACTIVE;
            case ACTIVE ->
                lagNanos > MAX_LAG_NANOS && elapsedNanos > RAMP_NANOS + SATURATION_NANOS
                        ? State.SUSPENDED
                        : nowNanos - lastLossNanos < LOSS_EXPIRY_NANOS ? state : State.OFF;
            case SUSPENDED -> elapsedNanos < backoffNanos ? state : State.OFF;
        };
        if (next == state) {
            return;
        }
        if (next == State.ACTIVE) {
            LOG.info("the link to node {} loses packets; sending parity while that lasts", subscriberNode);
        }
        if (next == State.SUSPENDED) {
            LOG.info(
                    "the stream to node {} lags by {} ms; suspending its parity",
                    subscriberNode,
                    Duration.ofNanos(lagNanos).toMillis());
            backoffNanos = elapsedNanos > MIN_BACKOFF_NANOS
                    ? MIN_BACKOFF_NANOS
                    : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
        state = next;
        stateStartNanos = nowNanos;
        connectionCount = 0;
    }
}
