package dev.tidemark.transport.netty;

import dev.tidemark.transport.Lane;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outbound connections to one other node. Thread-safe. */
final class Peer {
    /**
     * Between regions, requests up to each of these sizes, and the larger ones, have a connection of their own. A single write then
     * does not wait until other clients' bulks have crossed the link.
     */
    private static final long[] REQUEST_SIZE_LIMITS = {32 << 10, 320 << 10};

    private static final long FREQUENT_HEARTBEAT_EXPIRY_NANOS =
            Duration.ofSeconds(3).toNanos();
    private static final int SPARSE_TIMEOUT_FACTOR = 10;

    private enum HeartbeatRate {
        NONE,
        SPARSE,
        FREQUENT
    }

    private final Map<Lane, List<Dialer>> dialersByLane = new EnumMap<>(Lane.class);
    private final Dialer controlDialer;
    private final Duration heartbeatTimeout;
    private final AtomicInteger nextStripe = new AtomicInteger();
    private volatile HeartbeatRate heartbeatRate = HeartbeatRate.NONE;
    private volatile long monitoringStartNanos;

    /** About when {@link #isResponsive} was last called. */
    private volatile long lastQueryNanos = System.nanoTime() - FREQUENT_HEARTBEAT_EXPIRY_NANOS;

    Peer(boolean remote, int stripeCount, Duration heartbeatTimeout, Function<Lane, Dialer> dialerFactory) {
        this.heartbeatTimeout = heartbeatTimeout;
        for (Lane lane : Lane.values()) {
            int count = switch (lane) {
                case CONTROL -> 1;
                case REQUEST -> remote ? REQUEST_SIZE_LIMITS.length + 1 : 1;
                case LIVE, BULK -> stripeCount;
                case CODED -> remote ? Lane.CODED_CONNECTION_COUNT : 1;
            };
            dialersByLane.put(
                    lane,
                    Stream.generate(() -> dialerFactory.apply(lane))
                            .limit(count)
                            .toList());
        }
        controlDialer = dialersByLane.getOrDefault(Lane.CONTROL, List.of()).getFirst();
    }

    /**
     * Returns the established connection of {@code lane} on which the least data would wait; else one that is being
     * established; else null. Ties rotate, which keeps the congestion window of every connection open. The window
     * counts, because BBR closes that of each connection for a round trip or two every 10 s.
     */
    @Nullable
    Connection selectConnection(Lane lane, long frameBytes) {
        List<Dialer> dialers = listDialers(lane);
        if (dialers.size() == 1) {
            return dialers.getFirst().acquireConnection();
        }
        if (lane == Lane.REQUEST) {
            long sizeClass = Arrays.stream(REQUEST_SIZE_LIMITS)
                    .filter(limit -> frameBytes > limit)
                    .count();
            return dialers.get((int) sizeClass).acquireConnection();
        }
        int offset = Math.floorMod(nextStripe.getAndIncrement(), dialers.size());
        if (lane == Lane.CODED) {
            // All TLS handshakes of this lane at once would occupy the threads of the live lane.
            dialers.get(offset).acquireConnection();
        } else {
            preconnect(lane);
        }
        Connection best = null;
        long bestCost = Long.MAX_VALUE;
        for (int i = 0; i < dialers.size() && bestCost > 0; i++) {
            Connection candidate = dialers.get((offset + i) % dialers.size()).getConnection();
            if (candidate != null) {
                long cost = candidate.estimateBlockedBytes(frameBytes)
                        + (candidate.isEstablished() ? 0 : Long.MAX_VALUE / 2);
                if (cost < bestCost) {
                    best = candidate;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    /** Opens the connections of {@code lane} ahead of their first use. */
    void preconnect(Lane lane) {
        listDialers(lane).forEach(Dialer::acquireConnection);
    }

    /** Primes the first live connection that needs it for its share of {@code bytesPerSecond}; false if none does. */
    boolean warmCongestionWindow(long bytesPerSecond) {
        List<Dialer> dialers = listDialers(Lane.LIVE);
        for (Dialer dialer : dialers) {
            Connection connection = dialer.acquireConnection();
            if (connection != null && connection.primeWindows(bytesPerSecond / dialers.size())) {
                return true;
            }
        }
        return false;
    }

    void redialNow() {
        dialersByLane.values().forEach(dialers -> dialers.forEach(Dialer::redialNow));
    }

    boolean isResponsive() {
        long nowNanos = System.nanoTime();
        // Most calls only read the field, which many threads share.
        if (nowNanos - lastQueryNanos > FREQUENT_HEARTBEAT_EXPIRY_NANOS / 10) {
            lastQueryNanos = nowNanos;
        }
        return monitorAtRate(HeartbeatRate.FREQUENT);
    }

    boolean isReachable() {
        return monitorAtRate(
                System.nanoTime() - lastQueryNanos < FREQUENT_HEARTBEAT_EXPIRY_NANOS
                        ? HeartbeatRate.FREQUENT
                        : HeartbeatRate.SPARSE);
    }

    /** A new rate restarts the timeout, so a peer that does not answer keeps its rate. */
    private boolean monitorAtRate(HeartbeatRate rate) {
        if (heartbeatRate != rate && (heartbeatRate == HeartbeatRate.NONE || isAnswering())) {
            setHeartbeatRate(rate);
        }
        return isAnswering();
    }

    /** A peer counts as answering during the first attempt to connect, so that the first request is not refused. */
    private boolean isAnswering() {
        return controlDialer.isOutcomePending()
                ? System.nanoTime() - monitoringStartNanos < 3 * heartbeatTimeout.toNanos()
                : controlDialer.isResponsive();
    }

    private synchronized void setHeartbeatRate(HeartbeatRate rate) {
        if (heartbeatRate == HeartbeatRate.NONE) {
            monitoringStartNanos = System.nanoTime();
        }
        if (heartbeatRate != rate) {
            controlDialer.startMonitoring(
                    heartbeatTimeout.multipliedBy(rate == HeartbeatRate.SPARSE ? SPARSE_TIMEOUT_FACTOR : 1));
            heartbeatRate = rate;
        }
    }

    private List<Dialer> listDialers(Lane lane) {
        return dialersByLane.getOrDefault(lane, List.of());
    }
}
