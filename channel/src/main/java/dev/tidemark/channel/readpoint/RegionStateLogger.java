package dev.tidemark.channel.readpoint;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs the changes of a relay's view of its own region. Confined to the relay's event loop. */
final class RegionStateLogger {
    private static final Logger LOG = LoggerFactory.getLogger(RegionStateLogger.class);
    private static final long MAX_CURRENT_LAG_MS = 3_000;

    /** The lag must fall this far before a region is current again, so that a lag near the limit logs once. */
    private static final long MAX_RECOVERED_LAG_MS = 2_000;

    /** A node that misses one heartbeat is unavailable for a report or two, which is not logged. */
    private static final int MIN_STABLE_REPORT_COUNT = 10;

    private enum Freshness {
        UNKNOWN,
        CURRENT,
        BEHIND,
        STALE
    }

    private final long staleAfterMs;
    private Freshness freshness = Freshness.UNKNOWN;
    private List<String> reportedNodes = List.of();
    private List<String> loggedNodes = List.of();
    private int stableReportCount;

    RegionStateLogger(Duration staleAfter) {
        staleAfterMs = staleAfter.toMillis();
    }

    void logChanges(RegionStatus status) {
        Freshness next = classifyLag(status.lagMs());
        if (next != freshness) {
            freshness = next;
            LOG.atLevel(next == Freshness.CURRENT ? Level.INFO : Level.WARN)
                    .log(
                            "Region [{}] is {}: watermark {}, lag_ms {}",
                            status.region(),
                            next.name().toLowerCase(Locale.ROOT),
                            status.point().seqNo(),
                            status.lagMs());
        }
        logUnavailableNodes(status);
    }

    private void logUnavailableNodes(RegionStatus status) {
        List<String> nodes = status.unavailableNodes();
        stableReportCount = nodes.equals(reportedNodes) ? Math.min(stableReportCount + 1, MIN_STABLE_REPORT_COUNT) : 1;
        reportedNodes = nodes;
        if (stableReportCount == MIN_STABLE_REPORT_COUNT && !nodes.equals(loggedNodes)) {
            loggedNodes = nodes;
            if (nodes.isEmpty()) {
                LOG.info("Every node of region [{}] is available", status.region());
            } else {
                LOG.warn("Nodes {} of region [{}] are down or recovering", nodes, status.region());
            }
        }
    }

    private Freshness classifyLag(@Nullable Long lagMs) {
        if (lagMs == null) {
            return freshness == Freshness.UNKNOWN ? Freshness.UNKNOWN : Freshness.STALE;
        }
        if (lagMs > staleAfterMs) {
            return Freshness.STALE;
        }
        boolean recovering = freshness == Freshness.BEHIND || freshness == Freshness.STALE;
        return lagMs > (recovering ? MAX_RECOVERED_LAG_MS : MAX_CURRENT_LAG_MS) ? Freshness.BEHIND : Freshness.CURRENT;
    }
}
