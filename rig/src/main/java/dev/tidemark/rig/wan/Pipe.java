package dev.tidemark.rig.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Carries the bytes of one connection in one direction. Where a real link would drop packets, it stops reading, which
 * is what the sender's TCP makes of the loss. During a cut nothing arrives, not even the end of the stream. Confined
 * to the link's event loop.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
    /** Bytes that are due within this time are delivered together, which saves timers and system calls. */
    private static final long TIMER_SLACK_NANOS = 500_000;

    /** A cut link keeps reading this much, so that it detects that the sender has closed the connection. */
    private static final long MAX_BYTES_DURING_CUT = 64 << 10;

    private record Chunk(ByteBuf bytes, long arrivalNanos) {}

    private final Channel source;
    private final Channel target;
    private final LinkDirection direction;
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private long queuedBytes;
    private long lastDepartureNanos = System.nanoTime();
    private boolean sourceClosed;
    private boolean timerPending;

    private Pipe(Channel source, Channel target, LinkDirection direction) {
        this.source = source;
        this.target = target;
        this.direction = direction;
    }

    /** Starts to carry bytes from {@code source} to {@code target}. */
    static void connectChannels(Channel source, Channel target, LinkDirection direction) {
        Pipe pipe = new Pipe(source, target, direction);
        source.pipeline().addLast(pipe);
        source.closeFuture().addListener(_ -> pipe.endStream());
        target.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelWritabilityChanged(ChannelHandlerContext context) {
                pipe.updateReading(System.nanoTime());
            }
        });
        target.closeFuture().addListener(_ -> pipe.discardChunks());
        pipe.advanceTransfer();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!target.isOpen()) {
            bytes.release();
            return;
        }
        long nowNanos = System.nanoTime();
        lastDepartureNanos = direction.isCut() ? nowNanos : direction.reserveCapacity(bytes.readableBytes(), nowNanos);
        queuedBytes += bytes.readableBytes();
        // Chunks arrive in order, so a loss also holds back those behind it.
        long repairNanos = direction.sampleRepairNanos(bytes.readableBytes(), lastDepartureNanos - nowNanos);
        chunks.add(new Chunk(bytes, lastDepartureNanos + direction.getDelayNanos() + repairNanos));
        advanceTransfer();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }

    /** Delivers the chunks that are due, and schedules the next call. */
    void advanceTransfer() {
        long nowNanos = System.nanoTime();
        if (direction.isCut() && target.isOpen()) {
            direction.addStalledPipe(this);
        } else {
            deliverChunks(nowNanos);
            Chunk next = chunks.peek();
            if (next != null) {
                long resumeNanos = lastDepartureNanos - LinkDirection.MAX_QUEUE_NANOS;
                boolean resumesFirst = resumeNanos > nowNanos && resumeNanos < next.arrivalNanos();
                scheduleAdvance((resumesFirst ? resumeNanos : next.arrivalNanos()) - nowNanos);
            } else if (sourceClosed) {
                target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            }
        }
        updateReading(nowNanos);
    }

    private void deliverChunks(long nowNanos) {
        boolean written = false;
        while (!chunks.isEmpty() && chunks.element().arrivalNanos() <= nowNanos) {
            ByteBuf bytes = chunks.remove().bytes();
            queuedBytes -= bytes.readableBytes();
            target.write(bytes);
            written = true;
        }
        if (written) {
            target.flush();
        }
    }

    private void updateReading(long nowNanos) {
        boolean queueFull = direction.isCut()
                ? queuedBytes >= MAX_BYTES_DURING_CUT
                : lastDepartureNanos - nowNanos > LinkDirection.MAX_QUEUE_NANOS;
        source.config().setAutoRead(!queueFull && target.isWritable());
    }

    private void scheduleAdvance(long delayNanos) {
        if (!timerPending) {
            timerPending = true;
            Runnable task = () -> {
                timerPending = false;
                advanceTransfer();
            };
            direction.getLoop().schedule(task, Math.max(delayNanos, TIMER_SLACK_NANOS), TimeUnit.NANOSECONDS);
        }
    }

    private void endStream() {
        sourceClosed = true;
        if (direction.isCut()) {
            // A sender that has closed its socket retransmits nothing after the heal.
            discardChunks();
        }
        chunks.add(new Chunk(Unpooled.EMPTY_BUFFER, System.nanoTime() + direction.getDelayNanos()));
        advanceTransfer();
    }

    private void discardChunks() {
        direction.removeStalledPipe(this);
        chunks.forEach(chunk -> chunk.bytes().release());
        chunks.clear();
        queuedBytes = 0;
    }
}
