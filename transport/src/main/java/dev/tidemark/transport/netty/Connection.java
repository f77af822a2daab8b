package dev.tidemark.transport.netty;

import dev.tidemark.core.Json;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.SendBatch;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection and its bounded queue of unwritten frames. It accepts frames from before the handshake until it
 * closes, and is never reopened. Thread-safe; the handler methods run on the channel's thread.
 */
final class Connection extends SimpleChannelInboundHandler<Frame> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final int WRITE_BATCH_BYTES = 64 << 10;
    private static final long MAX_PADDING_BYTES = 2 << 20;
    private static final Frame PADDING = Frame.createUnrouted(Frame.Kind.PING, new byte[WRITE_BATCH_BYTES]);

    /** A reply with a body of up to this size is queued beyond the limit on bytes. */
    private static final int MAX_OVERFLOW_BODY_BYTES = 512;

    static final int MAX_OVERFLOW_REPLY_COUNT = 1 << 15;
    private static final byte[] RESPONSE_DROPPED_BODY =
            Json.BINARY_MAPPER.writeValueAsBytes(CallException.RESPONSE_DROPPED);

    /** Receives what arrives on the connections, on their threads. */
    interface Listener {
        void onFrame(Connection connection, Frame frame);

        /** No write to {@code connection} starts after this call. */
        void onClosed(Connection connection);
    }

    /** Learns whether a frame may have left this process. Exactly one method is called, once. */
    interface WriteObserver {
        /** Returns whether to write the frame. */
        default boolean tryStartWrite(Connection connection) {
            return true;
        }

        void onDiscarded(String reason);
    }

    record Limits(int maxBodyBytes, long maxUnsentBytes) {}

    private record QueuedFrame(Frame frame, WriteObserver observer) {}

    private final String peerName;
    private final Lane lane;
    private final Limits limits;
    private final Listener listener;
    private final Counter sentBytes;
    private final Queue<QueuedFrame> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicInteger overflowReplyCount = new AtomicInteger();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Runnable drainRequester = this::requestDrain;
    private volatile @Nullable Channel channel;
    private volatile boolean closed;

    /** Set with {@code channel}, and confined to its thread. */
    private @Nullable VersionGate versionGate;

    /** Confined to the channel's thread. */
    private final Queue<Frame> receivedReplies = new ArrayDeque<>();

    private long paddingFrameCount;

    Connection(String peerName, Lane lane, Limits limits, Listener listener, Counter sentBytes) {
        this.peerName = peerName;
        this.lane = lane;
        this.limits = limits;
        this.listener = listener;
        this.sentBytes = sentBytes;
    }

    String getPeerName() {
        return peerName;
    }

    Lane getLane() {
        return lane;
    }

    long getUnsentBytes() {
        return unsentBytes.get();
    }

    /** Returns how many bytes would have to wait for an acknowledgement if a frame of {@code frameBytes} were added. */
    long estimateBlockedBytes(long frameBytes) {
        Channel target = channel;
        long freeBytes = target == null ? 0 : Sockets.readFreeWindowBytes(target, frameBytes);
        return unsentBytes.get() + Math.max(0, frameBytes - freeBytes);
    }

    /**
     * Sends padding until TCP's windows cover two round trips at {@code bytesPerSecond}. Slow start would otherwise
     * delay the first records of a stream by about eight round trips (journal/failover.md).
     */
    boolean primeWindows(long bytesPerSecond) {
        Channel target = channel;
        if (target == null) {
            return false;
        }
        return sendPadding((long) (2 * bytesPerSecond * Sockets.readRoundTripSeconds(target)));
    }

    /** Returns false, and sends nothing, unless {@code windowBytes} is well above the previous padding. */
    synchronized boolean sendPadding(long windowBytes) {
        long frameCount = Math.min(windowBytes, MAX_PADDING_BYTES) / PADDING.body().length;
        if (frameCount <= paddingFrameCount * 3 / 2) {
            return false;
        }
        paddingFrameCount = frameCount;
        for (long i = 0; i < frameCount; i++) {
            enqueueFrame(PADDING, _ -> {});
        }
        return true;
    }

    boolean isEstablished() {
        return channel != null && !closed;
    }

    /** Starts to read and write frames. Call it on the channel's thread, after the handshake. */
    void attachChannel(Channel establishedChannel, VersionGate gate) {
        versionGate = gate;
        establishedChannel.pipeline().get(FrameDecoder.class).setMaxBodyBytes(limits.maxBodyBytes());
        establishedChannel.pipeline().addLast(this);
        channel = establishedChannel;
        establishedChannel.closeFuture().addListener(_ -> {
            discardQueue();
            deliverReplies(establishedChannel);
            listener.onClosed(this);
        });
        drainQueue(establishedChannel);
    }

    /** The last accepted frame may exceed the limit, so that a frame larger than the limit can be sent. */
    void enqueueFrame(Frame frame, WriteObserver observer) {
        if (unsentBytes.getAndAdd(frame.estimateSize()) >= limits.maxUnsentBytes()) {
            unsentBytes.addAndGet(-frame.estimateSize());
            if (!frame.isReply() || frame.body().length > MAX_OVERFLOW_BODY_BYTES) {
                observer.onDiscarded("the " + lane + " queue to node [" + peerName + "] is full");
            }
            if (frame.isReply()) {
                enqueueOverflowReply(
                        frame.body().length > MAX_OVERFLOW_BODY_BYTES
                                ? frame.withContent(Frame.Kind.FAILURE, RESPONSE_DROPPED_BODY)
                                : frame);
            }
            return;
        }
        appendFrame(frame, observer);
    }

    /** A caller always learns that it gets no response: from {@code reply}, or else from the closed connection. */
    private void enqueueOverflowReply(Frame reply) {
        if (overflowReplyCount.incrementAndGet() > MAX_OVERFLOW_REPLY_COUNT) {
            overflowReplyCount.decrementAndGet();
            Channel target = channel;
            if (target != null) {
                target.close();
            }
            return;
        }
        unsentBytes.addAndGet(reply.estimateSize());
        appendFrame(reply, new WriteObserver() {
            @Override
            public boolean tryStartWrite(Connection connection) {
                overflowReplyCount.decrementAndGet();
                return true;
            }

            @Override
            public void onDiscarded(String reason) {}
        });
    }

    private void appendFrame(Frame frame, WriteObserver observer) {
        queue.add(new QueuedFrame(frame, observer));
        if (lane == Lane.REQUEST) {
            SendBatch.requestFlush(drainRequester);
        } else {
            requestDrain();
        }
    }

    private void requestDrain() {
        // The flags are read after the insertion and written before a drain, so no frame stays in the queue.
        Channel target = channel;
        if (closed) {
            discardQueue();
        } else if (target != null && drainScheduled.compareAndSet(false, true)) {
            scheduleDrain(target);
        }
    }

    /** Discards the unwritten frames, and any that are enqueued later. */
    void discardQueue() {
        closed = true;
        for (QueuedFrame queued = queue.poll(); queued != null; queued = queue.poll()) {
            queued.observer().onDiscarded("no connection to node [" + peerName + "]");
        }
    }

    private void scheduleDrain(Channel target) {
        try {
            target.eventLoop().execute(() -> {
                drainScheduled.set(false);
                drainQueue(target);
            });
        } catch (RejectedExecutionException shutdown) {
            discardQueue();
        }
    }

    /** Writes all frames that have accumulated since the last drain with one flush. */
    private void drainQueue(Channel target) {
        try {
            while (target.isWritable() && !queue.isEmpty()) {
                writeBatch(target);
            }
            target.flush();
        } catch (OutOfMemoryError e) {
            // Direct memory is exhausted. A frame may be lost only with its connection, whose closing fails the calls.
            target.pipeline().fireExceptionCaught(e);
        }
    }

    /**
     * Allocates before it takes a frame from the queue, so that after a failure the frame is still known to be unsent.
     */
    private void writeBatch(Channel target) {
        QueuedFrame first = queue.peek();
        long backlog = Math.min(unsentBytes.get(), WRITE_BATCH_BYTES);
        ByteBuf buffer = target.alloc().ioBuffer((int)
                Math.max(backlog, first == null ? 0 : first.frame().estimateSize()));
        VersionGate gate = Objects.requireNonNull(versionGate);
        long batchSize = 0;
        try {
            for (QueuedFrame queued = queue.poll(); queued != null; ) {
                batchSize += queued.frame().estimateSize();
                if (!gate.prepareWrite(buffer)) {
                    queued.observer()
                            .onDiscarded(gate.findRefusal().orElse("no connection to node [" + peerName + "]"));
                    target.close();
                } else if (queued.observer().tryStartWrite(this)) {
                    queued.frame().writeTo(buffer);
                }
                queued = batchSize < WRITE_BATCH_BYTES ? queue.poll() : null;
            }
        } catch (OutOfMemoryError e) {
            buffer.release();
            throw e;
        }
        long releasedBytes = batchSize;
        sentBytes.increment(buffer.readableBytes());
        target.write(buffer)
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                .addListener(_ -> unsentBytes.addAndGet(-releasedBytes));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        VersionGate gate = Objects.requireNonNull(versionGate);
        if (gate.findRefusal().isPresent()) {
            context.close();
        } else if (frame.kind() == Frame.Kind.CLUSTER_VERSION) {
            gate.acceptAnnouncement(frame);
        } else if (lane == Lane.REQUEST && frame.isReply()) {
            receivedReplies.add(frame);
            if (receivedReplies.size() == 1) {
                context.executor().execute(() -> deliverReplies(context.channel()));
            }
        } else {
            listener.onFrame(this, frame);
        }
    }

    /** Runs after the reads of one poll, so that their replies share the wake-ups and further calls that they cause. */
    private void deliverReplies(Channel source) {
        SendBatch.runBatched(() -> {
            for (Frame reply = receivedReplies.poll(); reply != null; reply = receivedReplies.poll()) {
                try {
                    listener.onFrame(this, reply);
                } catch (RuntimeException | Error e) {
                    source.pipeline().fireExceptionCaught(e);
                }
            }
        });
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable() && drainScheduled.compareAndSet(false, true)) {
            scheduleDrain(context.channel());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof IOException) {
            LOGGER.debug("The {} connection with node [{}] failed: {}", lane, peerName, failure.toString());
        } else {
            LOGGER.error("Closing the {} connection with node [{}]", lane, peerName, failure);
        }
        context.close();
    }
}
