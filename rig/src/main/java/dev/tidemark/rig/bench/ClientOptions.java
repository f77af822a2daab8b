package dev.tidemark.rig.bench;

import static dev.tidemark.rig.bench.BenchOptions.checkOption;

import dev.tidemark.tools.client.ConnectionPolicy;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how the measured requests of {@code bench} meet an overload. With the defaults, each waits until it is answered. */
final class ClientOptions {
    /** Below the usual limit of 20,000 file descriptors, and the 28,000 ephemeral ports. */
    private static final int RECONNECTING_CONNECTION_LIMIT = 15_000;

    private static final int RECONNECTING_RETRY_COUNT = 3;

    @Option(
            names = "--client-timeout",
            paramLabel = "TIME",
            description = "Only an answer within this time of the schedule counts as goodput. Default: 1s.")
    Duration clientTimeout = Duration.ofSeconds(1);

    /**
     * Keeps a backlog out of the generator. It is off because the unsent requests of a stall are missing from latency and lag, which
     * lowers both. Turn it on above the capacity; see journal/bench-overload.md.
     */
    @Option(
            names = "--send-timeout",
            paramLabel = "TIME",
            description = "A request that cannot be sent within this time fails, such as 100ms. Default: none.")
    @Nullable
    Duration sendTimeout;

    /** Shows a gateway's collapse, which the default connection pool prevents. It is off for the same reason as {@link #sendTimeout}. */
    @Option(
            names = "--reconnect",
            description = "Clients close their connection at --client-timeout, reconnect at once and retry.")
    boolean reconnects;

    @Option(
            names = "--retries",
            paramLabel = "N",
            description =
                    "Immediate retries of a failed search, or of an unexecuted write. Default: 3 with --reconnect, else 0.")
    @Nullable
    Integer retryCount;

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "Per gateway and kind of request. Default: 15000 with --reconnect, else 2048.")
    @Nullable
    Integer maxConnectionCount;

    void validateOptions() {
        checkOption(clientTimeout.isPositive(), "--client-timeout must be positive");
        checkOption(sendTimeout == null || sendTimeout.isPositive(), "--send-timeout must be positive");
        checkOption(
                getRetryCount() >= 0 && getRetryCount() <= 100,
                "--retries must be between 0 and 100, got " + retryCount);
        checkOption(
                maxConnectionCount == null || maxConnectionCount > 0,
                "--max-connections must be positive, got " + maxConnectionCount);
    }

    /** Returns whether the run is meant to exceed the capacity, so that a failed request is no violation. */
    boolean expectsFailures() {
        return reconnects || sendTimeout != null;
    }

    int getRetryCount() {
        return Objects.requireNonNullElse(retryCount, reconnects ? RECONNECTING_RETRY_COUNT : 0);
    }

    ConnectionPolicy createPolicy() {
        return new ConnectionPolicy(
                sendTimeout,
                reconnects,
                Objects.requireNonNullElse(
                        maxConnectionCount,
                        reconnects
                                ? RECONNECTING_CONNECTION_LIMIT
                                : ConnectionPolicy.DEFAULT.maxConnectionsPerGateway()));
    }
}
