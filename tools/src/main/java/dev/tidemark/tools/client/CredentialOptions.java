package dev.tidemark.tools.client;

import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin of every command that calls a gateway. No option takes a key, which {@code ps} would show. */
public final class CredentialOptions {
    @Option(
            names = "--ca-cert",
            paramLabel = "FILE",
            description = "The cluster's ca.crt. Default: the path in TIDEMARK_CA_CERT.")
    @Nullable
    Path caFile;

    @Option(
            names = "--api-key-file",
            paramLabel = "FILE",
            description = "A file with the API key. Default: the key in TIDEMARK_API_KEY.")
    @Nullable
    Path apiKeyFile;

    public Credentials loadCredentials() {
        return loadCredentials(Credentials.NONE);
    }

    /** The options take precedence over {@code defaults}, and those over the environment. */
    public Credentials loadCredentials(Credentials defaults) {
        SslContext sslContext = caFile != null ? Credentials.createSslContext(caFile) : defaults.sslContext();
        String caVariable = readVariable("TIDEMARK_CA_CERT");
        if (sslContext == null && caVariable != null) {
            sslContext = Credentials.createSslContext(Path.of(caVariable));
        }
        String apiKey = apiKeyFile != null ? Credentials.readApiKey(apiKeyFile) : defaults.apiKey();
        return new Credentials(sslContext, apiKey != null ? apiKey : readVariable("TIDEMARK_API_KEY"));
    }

    private static @Nullable String readVariable(String name) {
        String value = System.getenv(name);
        return value == null || value.isBlank() ? null : value.strip();
    }
}
