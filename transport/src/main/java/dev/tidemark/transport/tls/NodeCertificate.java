package dev.tidemark.transport.tls;

import dev.tidemark.core.config.Settings;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * What a node presents and trusts in TLS. The common name of a certificate is the name of its node. The contexts use
 * BoringSSL on the platforms for which Netty has it, and the JDK's provider elsewhere.
 */
public record NodeCertificate(X509Certificate certificate, PrivateKey privateKey, List<X509Certificate> authorities) {
    private static final String NODE_PROTOCOL = "TLSv1.3";

    /**
     * Returns empty if the node runs without TLS.
     *
     * @throws IllegalArgumentException if the other nodes would refuse the certificate
     */
    public static Optional<NodeCertificate> loadCertificate(Settings settings, String nodeName) {
        return SecurityDirectory.fromSettings(settings).map(directory -> {
            Path file = directory.getNodeFile(nodeName);
            X509Certificate certificate = PemFiles.readCertificates(file).getFirst();
            List<X509Certificate> authorities = PemFiles.readCertificates(directory.getCaCertificateFile());
            String commonName = getCommonName(certificate);
            if (!commonName.equals(nodeName)) {
                throw new IllegalArgumentException(
                        file + " is the certificate of node [" + commonName + "], expected [" + nodeName + "]");
            }
            if (authorities.stream().noneMatch(authority -> isIssuedBy(certificate, authority))) {
                throw new IllegalArgumentException(file + " was not issued by " + directory.getCaCertificateFile());
            }
            Instant start = certificate.getNotBefore().toInstant();
            Instant end = certificate.getNotAfter().toInstant();
            if (Instant.now().isBefore(start) || Instant.now().isAfter(end)) {
                throw new IllegalArgumentException(file + " is valid from " + start + " to " + end
                        + " only. Check this host's clock, or run 'tidemark init --renew'.");
            }
            return new NodeCertificate(certificate, PemFiles.readPrivateKey(file, certificate), authorities);
        });
    }

    /** Throws unless the authenticated peer of {@code session} is the node {@code expectedName}. */
    public static void verifyPeerName(SSLSession session, String expectedName) throws SSLPeerUnverifiedException {
        String peerName = getPeerName(session);
        if (!peerName.equals(expectedName)) {
            throw new SSLPeerUnverifiedException(
                    "the certificate is that of node [" + peerName + "], expected [" + expectedName + "]");
        }
    }

    public static String getPeerName(SSLSession session) throws SSLPeerUnverifiedException {
        return getCommonName((X509Certificate) session.getPeerCertificates()[0]);
    }

    public static CertificateExpiry getExpiry(X509Certificate certificate) {
        return new CertificateExpiry(
                getCommonName(certificate), certificate.getNotAfter().toInstant());
    }

    public double getRemainingSeconds() {
        return (double)
                Duration.between(Instant.now(), certificate.getNotAfter().toInstant())
                        .toSeconds();
    }

    public SslContext createAcceptorContext() {
        return buildContext(SslContextBuilder.forServer(privateKey, certificate)
                .trustManager(authorities)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(NODE_PROTOCOL));
    }

    /** The context does not check the server's host name: the caller uses {@link #verifyPeerName}. */
    public SslContext createDialerContext() {
        return buildContext(SslContextBuilder.forClient()
                .keyManager(privateKey, certificate)
                .trustManager(authorities)
                .endpointIdentificationAlgorithm(null)
                .protocols(NODE_PROTOCOL));
    }

    public SslContext createHttpContext() {
        return buildContext(SslContextBuilder.forServer(privateKey, certificate).protocols("TLSv1.3", "TLSv1.2"));
    }

    public static SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot initialize TLS: " + e.getMessage(), e);
        }
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    static boolean isIssuedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherIssuer) {
            return false;
        }
    }

    private static String getCommonName(X509Certificate certificate) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(part -> part.getType().equalsIgnoreCase("CN"))
                            .map(part -> part.getValue().toString())
                            .findFirst()
                            .orElse("");
        } catch (InvalidNameException e) {
            return "";
        }
    }
}
