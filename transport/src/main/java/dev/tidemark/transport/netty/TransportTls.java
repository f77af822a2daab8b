package dev.tidemark.transport.netty;

import dev.tidemark.transport.tls.NodeCertificate;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Mutual TLS on the connections between nodes. Thread-safe. */
record TransportTls(SslContext acceptorContext, SslContext dialerContext) {
    TransportTls(NodeCertificate certificate) {
        this(certificate.createAcceptorContext(), certificate.createDialerContext());
    }

    void addHandler(Channel channel) {
        SslContext context = channel.parent() == null ? dialerContext : acceptorContext;
        // Verifying a certificate on the channel's thread would delay the heartbeats of its other connections.
        SslHandler handler = context.newHandler(channel.alloc(), Thread::startVirtualThread);
        // A connection that is aborted for its silence cannot send close_notify, and must not wait for that.
        handler.setCloseNotifyFlushTimeoutMillis(1);
        channel.pipeline().addFirst(handler);
    }

    /** Throws if {@code channel} uses TLS and its peer has not proved to be {@code nodeName}. */
    static void verifyPeerName(Channel channel, String nodeName) throws SSLPeerUnverifiedException {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler != null) {
            NodeCertificate.verifyPeerName(handler.engine().getSession(), nodeName);
        }
    }
}
