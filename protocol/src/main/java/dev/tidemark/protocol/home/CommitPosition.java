package dev.tidemark.protocol.home;

import dev.tidemark.core.catalog.History;
import java.util.Map;
import java.util.Objects;

/**
 * Every record that was committed before the probe arrived is at or before {@code seqNo}. A tick at or after {@code
 * seqNo} exists, or follows within one tick interval.
 *
 * @param reportedPointSeqNos the read point that each region has last reported to this leader
 */
public record CommitPosition(long seqNo, History history, Map<String, Long> reportedPointSeqNos) {
    public CommitPosition {
        // Replies of release 0.4.0 lack this component.
        reportedPointSeqNos = Objects.requireNonNullElse(reportedPointSeqNos, Map.of());
    }

    public CommitPosition(long seqNo, History history) {
        this(seqNo, history, Map.of());
    }
}
