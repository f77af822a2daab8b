package dev.tidemark.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.transport.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The first frame of a connection, as one line of text. The accepting node answers with its build number, or with the
 * reason for its refusal. No other frame is written before that answer.
 */
record Handshake(String clusterId, String sourceNode, String destinationNode, Lane lane, int buildNumber) {
    static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int FIELD_COUNT = 5;
    private static final Pattern ACCEPTANCE = Pattern.compile("accepted (\\d{1,9})");

    Handshake(String clusterId, String sourceNode, String destinationNode, Lane lane) {
        this(clusterId, sourceNode, destinationNode, lane, ClusterVersion.LATEST.getNumber());
    }

    String toText() {
        return String.join(
                " ",
                ProtocolVersions.CURRENT.toText(),
                clusterId,
                sourceNode,
                destinationNode,
                lane.name(),
                Integer.toString(buildNumber));
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is meant for this cluster and node. */
    static Handshake parseAndVerify(String text, String clusterId, String localNode) {
        String[] fields = text.split(" ", -1);
        ProtocolVersions.CURRENT.checkCompatible(fields[0]);
        // A later release may append fields.
        if (fields.length < FIELD_COUNT) {
            throw new IllegalArgumentException(
                    "field count mismatch: expected " + FIELD_COUNT + ", got " + fields.length);
        }
        requireEqual("cluster id", clusterId, fields[1]);
        requireEqual("node name", localNode, fields[3]);
        // Release 0.2.0 sends no build number.
        int buildNumber = fields.length > FIELD_COUNT ? Integer.parseInt(fields[FIELD_COUNT]) : 0;
        return new Handshake(fields[1], fields[2], fields[3], Lane.valueOf(fields[4]), buildNumber);
    }

    /** Returns the answer that accepts this handshake. */
    static String formatAcceptance() {
        return "accepted " + ClusterVersion.LATEST.getNumber();
    }

    /** Returns the build number of the node that sent {@code answer}, or empty if that is a refusal. */
    static OptionalInt parseAcceptance(String answer) {
        // Release 0.3.0 accepts with no text. The version gate then names its version.
        if (answer.isEmpty()) {
            return OptionalInt.of(ClusterVersion.V0_3.getNumber());
        }
        Matcher matcher = ACCEPTANCE.matcher(answer);
        return matcher.matches() ? OptionalInt.of(Integer.parseInt(matcher.group(1))) : OptionalInt.empty();
    }

    /**
     * Sets up a new channel of either side. The future has the text of the peer's handshake frame, and completes on
     * the channel's thread before any later frame is decoded.
     */
    static CompletableFuture<String> initializeChannel(Channel channel, @Nullable TransportTls tls) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 512 << 10));
        Receiver receiver = new Receiver();
        if (tls != null) {
            tls.addHandler(channel);
        }
        channel.pipeline().addLast(new FrameDecoder(), receiver);
        return receiver.text;
    }

    static ChannelFuture writeText(Channel channel, String text) {
        ByteBuf buffer = channel.alloc().ioBuffer();
        Frame.createUnrouted(Frame.Kind.HANDSHAKE, text.getBytes(UTF_8)).writeTo(buffer);
        return channel.writeAndFlush(buffer);
    }

    private static void requireEqual(String field, String expected, String actual) {
        if (!expected.equals(actual)) {
            throw new IllegalArgumentException(field + " mismatch: expected [" + expected + "], got [" + actual + "]");
        }
    }

    private static final class Receiver extends SimpleChannelInboundHandler<Frame> {
        private final CompletableFuture<String> text = new CompletableFuture<>();

        private @Nullable Future<?> timer;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            restartTimer(context);
        }

        /** The TLS handshake takes a round trip of its own, so the timeout starts again after it. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent completion) {
                if (completion.isSuccess()) {
                    restartTimer(context);
                } else {
                    text.completeExceptionally(completion.cause());
                }
            }
        }

        private void restartTimer(ChannelHandlerContext context) {
            if (timer != null) {
                timer.cancel(false);
            }
            Runnable expiry = () -> {
                if (!text.isDone() || text.isCompletedExceptionally()) {
                    context.close();
                }
            };
            timer = context.executor().schedule(expiry, TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) throws ProtocolException {
            if (frame.kind() != Frame.Kind.HANDSHAKE) {
                throw new ProtocolException("expected a handshake, got a frame of kind " + frame.kind());
            }
            context.pipeline().remove(this);
            text.complete(new String(frame.body(), UTF_8));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            text.completeExceptionally(failure);
            context.close();
        }
    }
}
