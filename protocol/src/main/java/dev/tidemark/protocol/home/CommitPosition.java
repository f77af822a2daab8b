package dev.tidemark.protocol.home;

import dev.tidemark.core.catalog.History;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Every record that was committed before the probe arrived is at or before {@code seqNo}. A tick at or after {@code
 * seqNo} exists, or follows within one tick interval.
 *
 * @param reportedPointSeqNos the read point that each region has last reported to this leader
 * @param regions the regions of the leader's topology, or empty if the reply does not list them
 */
public record CommitPosition(long seqNo, History history, Map<String, Long> reportedPointSeqNos, List<String> regions) {
    public CommitPosition {
        // Replies of release 0.4.0 lack these components.
        reportedPointSeqNos = Objects.requireNonNullElse(reportedPointSeqNos, Map.of());
        regions = Objects.requireNonNullElse(regions, List.of());
    }

    public CommitPosition(long seqNo, History history) {
        this(seqNo, history, Map.of(), List.of());
    }

    /** Returns whether the leader's topology lacks {@code region}, whose log therefore cannot reach {@code seqNo}. */
    public boolean excludesRegion(String region) {
        return !regions.isEmpty() && !regions.contains(region);
    }
}
