package dev.tidemark.tools.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link RestTarget} treats a gateway that falls behind.
 *
 * @param sendTimeout a request that has found no connection after this time fails unsent. With null, it waits for its whole timeout.
 * @param reconnects whether each request without an idle connection opens one at once, and closes it at its timeout, as independent
 *     clients do. Otherwise new connections are rate-limited, which protects the gateway.
 */
public record ConnectionPolicy(@Nullable Duration sendTimeout, boolean reconnects, int maxConnectionsPerGateway) {
    public static final ConnectionPolicy DEFAULT = new ConnectionPolicy(null, false, 2_048);
}
