package dev.tidemark.rig.client;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * How a client authenticates servers and itself.
 *
 * @param sslContext for {@code https} URLs; null trusts the JDK's certificate authorities
 * @param apiKey sent as a Bearer token; null sends none
 */
public record Credentials(
        @Nullable SslContext sslContext, @Nullable String apiKey) {
    public static final Credentials NONE = new Credentials(null, null);

    @Override
    public String toString() {
        return "Credentials";
    }
}
