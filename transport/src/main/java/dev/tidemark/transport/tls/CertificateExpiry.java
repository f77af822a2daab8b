package dev.tidemark.transport.tls;

import java.time.Duration;
import java.time.Instant;

/** The time from which the other nodes refuse new TLS connections of {@code node}. */
public record CertificateExpiry(String node, Instant time) {
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);

    public boolean hasPassed() {
        return Instant.now().isAfter(time);
    }

    public boolean isWarningDue() {
        return Instant.now().plus(WARNING_PERIOD).isAfter(time);
    }

    public String formatWarning() {
        return "the TLS certificate of node [" + node + (hasPassed() ? "] expired at " : "] expires at ") + time
                + "; run 'tidemark init --renew' and restart the node";
    }
}
