package dev.tidemark.tools.client;

import dev.tidemark.transport.tls.NodeCertificate;
import dev.tidemark.transport.tls.PemFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a client authenticates servers and itself.
 *
 * @param sslContext for {@code https} URLs; null trusts the JDK's certificate authorities
 * @param apiKey sent as a Bearer token, and without TLS only to a loopback address; null sends none
 */
public record Credentials(
        @Nullable SslContext sslContext, @Nullable String apiKey) {
    public static final Credentials NONE = new Credentials(null, null);

    public Credentials {
        if (apiKey != null && !apiKey.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("expected an API key of printable ASCII characters without spaces");
        }
    }

    /** Creates a context that verifies host names, and trusts {@code caFile} or else the JDK's authorities. */
    public static SslContext createSslContext(@Nullable Path caFile) {
        SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        return NodeCertificate.buildContext(
                caFile == null ? builder : builder.trustManager(PemFiles.readCertificates(caFile)));
    }

    public static String readApiKey(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot read " + file + ": " + e.getClass().getSimpleName(), e);
        }
    }

    @Override
    public String toString() {
        return "Credentials";
    }
}
