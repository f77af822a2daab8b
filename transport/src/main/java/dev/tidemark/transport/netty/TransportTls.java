package dev.tidemark.transport.netty;

import dev.tidemark.transport.tls.CertificateExpiry;
import dev.tidemark.transport.tls.NodeCertificate;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Mutual TLS on the connections between nodes. Thread-safe. */
record TransportTls(
        SslContext acceptorContext, SslContext dialerContext, Map<String, CertificateExpiry> expiriesByNode) {
    TransportTls(NodeCertificate certificate) {
        this(certificate.createAcceptorContext(), certificate.createDialerContext(), new ConcurrentSkipListMap<>());
        recordExpiry(certificate.certificate());
    }

    /** Returns the near or past expiries of this node's certificate, and of those that its peers last presented. */
    List<CertificateExpiry> listExpiringCertificates() {
        return expiriesByNode.values().stream()
                .filter(CertificateExpiry::isWarningDue)
                .toList();
    }

    /** Describes a failed handshake. Netty's own message names no cause. */
    String describeFailure(Handshake handshake, SSLException failure) {
        return Stream.of(handshake.sourceNode(), handshake.destinationNode())
                .flatMap(node -> Stream.ofNullable(expiriesByNode.get(node)))
                .filter(CertificateExpiry::hasPassed)
                .map(CertificateExpiry::formatWarning)
                .findFirst()
                .orElse(getRootCause(failure).toString());
    }

    private static Throwable getRootCause(Throwable failure) {
        return failure.getCause() == null ? failure : getRootCause(failure.getCause());
    }

    private void recordExpiry(X509Certificate certificate) {
        CertificateExpiry expiry = NodeCertificate.getExpiry(certificate);
        expiriesByNode.put(expiry.node(), expiry);
    }

    void addHandler(Channel channel) {
        SslContext context = channel.parent() == null ? dialerContext : acceptorContext;
        // Verifying a certificate on the channel's thread would delay the heartbeats of its other connections.
        SslHandler handler = context.newHandler(channel.alloc(), Thread::startVirtualThread);
        // A connection that is aborted after a heartbeat timeout cannot send close_notify, and must not wait for that.
        handler.setCloseNotifyFlushTimeoutMillis(1);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                recordExpiry((X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
            }
        });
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
