package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.History;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sent to the leader by every voting relay, several times a second. It drives flow control and cutovers.
 *
 * @param searchDelayMicros the mean queueing delay of searches on the live index nodes
 * @param downNodes the unavailable nodes of {@code status}, except those that are only recovering
 * @param diskUsages by index node
 * @param storedTopologySeqNo the position of the catalog whose topology the relay has synced
 * @param heldPositions the end of the relay's log, and the highest positions that it knows its region to have served; null from release 0.4.0
 * @param pointRecovered whether the relay's register has reached its bound after the last start
 * @param lacksGatewayReports whether the relay knows no point outside a write hold, and an active gateway has not reported
 */
public record RegionReport(
        RegionStatus status,
        long searchDelayMicros,
        List<String> downNodes,
        Map<String, DiskUsage> diskUsages,
        long storedTopologySeqNo,
        @Nullable List<History.Position> heldPositions,
        boolean pointRecovered,
        boolean lacksGatewayReports)
        implements Request<Acknowledgement> {
    public RegionReport {
        // Reports of release 0.3.0 lack these components.
        downNodes = Objects.requireNonNullElse(downNodes, List.of());
        diskUsages = Objects.requireNonNullElse(diskUsages, Map.of());
    }

    public RegionReport(RegionStatus status, long searchDelayMicros) {
        this(status, searchDelayMicros, List.of(), Map.of(), 0, null, false, false);
    }

    public RegionReport(RegionStatus status) {
        this(status, 0);
    }

    @Override
    public Class<Acknowledgement> getResponseType() {
        return Acknowledgement.class;
    }
}
