package dev.tidemark.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;

/** Starts TLS on a connection. A client that sends anything else gets a fixed 400, and its bytes are never parsed. */
final class TlsDetector extends OptionalSslHandler {
    private static final String BODY = "{\"error\":\"this port needs TLS; use an https:// URL\",\"status\":400}";
    private static final String RESPONSE = "HTTP/1.1 400 Bad Request\r\ncontent-type: application/json\r\n"
            + "connection: close\r\ncontent-length: " + BODY.length() + "\r\n\r\n" + BODY;

    TlsDetector(SslContext sslContext) {
        super(sslContext);
    }

    @Override
    protected ChannelHandler newNonSslHandler(ChannelHandlerContext detectorContext) {
        return new SimpleChannelInboundHandler<Object>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Object bytes) {
                context.writeAndFlush(Unpooled.copiedBuffer(RESPONSE, US_ASCII))
                        .addListener(ChannelFutureListener.CLOSE);
            }
        };
    }
}
