package dev.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames. It copies a body once, into its final array, however many reads it spans. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is from ByteBuffer.allocate.
final class FrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int MAX_HANDSHAKE_BYTES = 1024;

    private final ByteBuffer prefix = ByteBuffer.allocate(Frame.PREFIX_BYTES);
    private final ByteBuffer header = ByteBuffer.allocate(Frame.MAX_HEADER_BYTES);
    private @Nullable ByteBuffer body;
    private int maxBodyBytes = MAX_HANDSHAKE_BYTES;

    /** Raises the limit, once the peer has passed the handshake. */
    void setMaxBodyBytes(int maxBodyBytes) {
        this.maxBodyBytes = maxBodyBytes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (context.channel().isOpen() && fillBuffer(prefix, input)) {
            if (body == null) {
                body = allocateBody();
            }
            if (!fillBuffer(header, input) || !fillBuffer(body, input)) {
                return;
            }
            Frame frame = Frame.parseFrame(header.flip(), body.array());
            prefix.clear();
            body = null;
            context.fireChannelRead(frame);
        }
    }

    private ByteBuffer allocateBody() {
        int headerLength = prefix.getInt(0);
        int bodyLength = prefix.getInt(Integer.BYTES);
        if (headerLength <= 0 || headerLength > Frame.MAX_HEADER_BYTES || bodyLength < 0 || bodyLength > maxBodyBytes) {
            throw new CorruptedFrameException("not a valid frame: header length " + headerLength + ", body length "
                    + bodyLength + ", limit " + maxBodyBytes);
        }
        header.clear().limit(headerLength);
        return ByteBuffer.allocate(bodyLength);
    }

    /** Returns whether {@code target} is full. */
    private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
        int length = Math.min(target.remaining(), input.readableBytes());
        input.readBytes(target.array(), target.position(), length);
        return !target.position(target.position() + length).hasRemaining();
    }
}
