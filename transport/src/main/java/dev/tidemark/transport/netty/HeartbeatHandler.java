package dev.tidemark.transport.netty;

import dev.tidemark.core.runtime.ThreadEventLoop;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long one connection has received nothing, and aborts it after a timeout. The dialing side pings: often
 * while the peer is monitored, once a second while a write is unanswered, and otherwise rarely. The accepting side
 * answers every ping, and also any other bytes, so a ping that waits behind a backlog is not missed.
 *
 * <p>That time is counted in timer runs on the channel's thread, not read from a clock: a pause of this process counts
 * as one run, and is never blamed on the peer. Confined to that thread, except {@link #isResponsive}.
 */
final class HeartbeatHandler extends ChannelDuplexHandler {
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long KEEPALIVE_INTERVAL_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long DIALER_ABORT_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long ACCEPTOR_ABORT_NANOS = 3 * KEEPALIVE_INTERVAL_NANOS;
    private static final int HEARTBEATS_PER_TIMEOUT = 5;

    private final Connection connection;
    private final boolean dialer;
    private final long roundTripNanos;
    private long intervalNanos = MAX_INTERVAL_NANOS;
    private long timeoutNanos = DIALER_ABORT_NANOS;
    private boolean monitored;
    private boolean writtenSinceRead;
    private long graceNanos;
    private long unansweredNanos;
    private long idleNanos;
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

    /** Pings often enough to detect that no frame has arrived for {@code timeout}, which counts from when the first answer is due. */
    void startMonitoring(Duration timeout) {
        intervalNanos = Math.clamp(timeout.toNanos() / HEARTBEATS_PER_TIMEOUT, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        timeoutNanos = timeout.toNanos();
        // The round trip is that of the handshake, which can take a second in a new process, so it counts only once.
        graceNanos = monitored ? graceNanos : roundTripNanos + intervalNanos;
        monitored = true;
        unansweredNanos = 0;
        cancelTimer();
        scheduleCheck();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
        context = addedContext;
        scheduleCheck();
    }

    @Override
    public void channelInactive(ChannelHandlerContext inactiveContext) {
        responsive = false;
        cancelTimer();
        inactiveContext.fireChannelInactive();
    }

    @Override
    public void write(ChannelHandlerContext writeContext, Object message, ChannelPromise promise) {
        writtenSinceRead = true;
        writeContext.write(message, promise);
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
        unansweredNanos = 0;
        idleNanos = 0;
        writtenSinceRead = false;
        if (!responsive) {
            responsive = true;
        }
        if (!dialer && System.nanoTime() - lastPongNanos >= MAX_INTERVAL_NANOS) {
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

    private void scheduleCheck() {
        ChannelHandlerContext current = context;
        if (current != null && current.channel().isActive()) {
            long delayNanos = ThreadEventLoop.computeAlignedDelay(intervalNanos);
            timer = current.executor().schedule(() -> checkTimeouts(current), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void checkTimeouts(ChannelHandlerContext current) {
        boolean answerExpected = monitored || writtenSinceRead || connection.getUnsentBytes() > 0;
        idleNanos += intervalNanos;
        if (graceNanos > 0) {
            graceNanos -= intervalNanos;
        } else if (answerExpected) {
            unansweredNanos += intervalNanos;
        }
        responsive = unansweredNanos < timeoutNanos;
        boolean expired = dialer
                ? unansweredNanos >= Math.max(DIALER_ABORT_NANOS, timeoutNanos)
                : idleNanos >= ACCEPTOR_ABORT_NANOS;
        if (expired && current.channel().isActive()) {
            // After a long cut, TCP would wait out its retransmission backoff and then deliver obsolete frames.
            current.channel().config().setOption(ChannelOption.SO_LINGER, 0);
            current.close();
            return;
        }
        if (dialer && (answerExpected || idleNanos >= KEEPALIVE_INTERVAL_NANOS)) {
            connection.enqueueFrame(Frame.PING, _ -> {});
        }
        scheduleCheck();
    }
}
