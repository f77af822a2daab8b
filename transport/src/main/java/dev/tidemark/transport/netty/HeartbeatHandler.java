package dev.tidemark.transport.netty;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the silence of one connection, and aborts a connection that stays silent. The dialing side pings. The
 * accepting side answers every ping, and also any other bytes, so a ping that waits behind a backlog is not missed.
 *
 * <p>Silence is counted in timer runs on the channel's thread, not read from a clock: a pause of this process counts
 * as one run, and is never blamed on the peer. Confined to that thread, except {@link #isResponsive}.
 */
final class HeartbeatHandler extends ChannelInboundHandlerAdapter {
    private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long ABORT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
    private static final int HEARTBEATS_PER_TIMEOUT = 5;

    private final Connection connection;
    private final boolean dialer;
    private final long roundTripNanos;
    private long intervalNanos = IDLE_INTERVAL_NANOS;
    private long timeoutNanos = ABORT_TIMEOUT_NANOS;
    private long graceNanos;
    private long silentNanos;
    private long lastPongNanos = System.nanoTime();
    private @Nullable ChannelHandlerContext context;
    private @Nullable Future<?> timer;
    private volatile boolean responsive = true;

    private HeartbeatHandler(Connection connection, boolean dialer, long roundTripNanos) {
        this.connection = connection;
        this.dialer = dialer;
        this.roundTripNanos = roundTripNanos;
    }

    static HeartbeatHandler createForDialer(Connection connection, long roundTripNanos) {
        return new HeartbeatHandler(connection, true, roundTripNanos);
    }

    static HeartbeatHandler createForAcceptor(Connection connection) {
        return new HeartbeatHandler(connection, false, 0);
    }

    boolean isResponsive() {
        return responsive;
    }

    /** Pings often enough to detect a silence of {@code timeout}, which counts from when the first answer is due. */
    void startMonitoring(Duration timeout) {
        intervalNanos = Math.clamp(timeout.toNanos() / HEARTBEATS_PER_TIMEOUT, MIN_INTERVAL_NANOS, IDLE_INTERVAL_NANOS);
        timeoutNanos = timeout.toNanos();
        graceNanos = roundTripNanos + intervalNanos;
        silentNanos = 0;
        restartTimer();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
        context = addedContext;
        restartTimer();
    }

    @Override
    public void channelInactive(ChannelHandlerContext inactiveContext) {
        responsive = false;
        cancelTimer();
        inactiveContext.fireChannelInactive();
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object message) {
        switch (((Frame) message).kind()) {
            case PING -> sendPong();
            case PONG -> {}
            default -> readContext.fireChannelRead(message);
        }
    }

    /** Runs after every read, so the progress of a large frame counts as well. */
    @Override
    public void channelReadComplete(ChannelHandlerContext readContext) {
        silentNanos = 0;
        if (!responsive) {
            responsive = true;
        }
        if (!dialer && System.nanoTime() - lastPongNanos >= IDLE_INTERVAL_NANOS) {
            sendPong();
        }
    }

    private void sendPong() {
        lastPongNanos = System.nanoTime();
        connection.enqueueFrame(Frame.PONG, _ -> {});
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void restartTimer() {
        cancelTimer();
        ChannelHandlerContext current = context;
        if (current != null && current.channel().isActive()) {
            timer = current.executor()
                    .scheduleWithFixedDelay(
                            () -> checkSilence(current), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void checkSilence(ChannelHandlerContext current) {
        if (graceNanos > 0) {
            graceNanos -= intervalNanos;
        } else {
            silentNanos += intervalNanos;
        }
        responsive = silentNanos < timeoutNanos;
        if (silentNanos >= Math.max(ABORT_TIMEOUT_NANOS, timeoutNanos)
                && current.channel().isActive()) {
            // After a long cut, TCP would wait out its retransmission backoff and then deliver obsolete frames.
            current.channel().config().setOption(ChannelOption.SO_LINGER, 0);
            current.close();
        } else if (dialer) {
            connection.enqueueFrame(Frame.PING, _ -> {});
        }
    }
}
