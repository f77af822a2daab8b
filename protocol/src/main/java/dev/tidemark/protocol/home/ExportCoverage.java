package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LostHistories;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a lost history that an export has, and the regions that may hold more of it.
 *
 * @param seqNo the last exported position in the history of {@code epochs}; 0 without an export
 * @param votingRelaysByRegion the members at {@code seqNo}; null if only home's are known
 * @param formerHome the backup's home, which need not report unless it is still home
 * @param gatewayRegion the region through which the request arrives; home's topology may lack it
 * @param allowsMissingWrites whether the operator accepts the loss of the writes that only a region holds
 * @param gapSeqNo if positive, the export lacks some writes after this position, which a region with a later read point serves
 * @param coveredRelays those whose logs the export has read to their ends, and which hold no record that it lacks
 * @param directories where {@code recover} has the backup and the exports, or null
 */
public record ExportCoverage(
        List<History.Epoch> epochs,
        long seqNo,
        @Nullable Map<String, List<String>> votingRelaysByRegion,
        @Nullable String formerHome,
        @Nullable String gatewayRegion,
        boolean allowsMissingWrites,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long gapSeqNo,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> coveredRelays,
        CompletedRecovery.@Nullable Directories directories) {
    public static final ExportCoverage NONE = createEmpty(null, false);

    public ExportCoverage {
        Objects.requireNonNull(epochs, "[epochs] is required");
        // A request of an earlier build lacks the component.
        coveredRelays = Objects.requireNonNullElse(coveredRelays, List.of());
    }

    public ExportCoverage(
            List<History.Epoch> epochs,
            long seqNo,
            @Nullable Map<String, List<String>> votingRelaysByRegion,
            @Nullable String formerHome,
            @Nullable String gatewayRegion,
            boolean allowsMissingWrites) {
        this(epochs, seqNo, votingRelaysByRegion, formerHome, gatewayRegion, allowsMissingWrites, 0, List.of(), null);
    }

    public static ExportCoverage createEmpty(@Nullable String formerHome, boolean allowsMissingWrites) {
        return new ExportCoverage(List.of(), 0, null, formerHome, null, allowsMissingWrites);
    }

    public ExportCoverage withGatewayRegion(String region) {
        return new ExportCoverage(
                epochs,
                seqNo,
                votingRelaysByRegion,
                formerHome,
                region,
                allowsMissingWrites,
                gapSeqNo,
                coveredRelays,
                directories);
    }

    public ExportCoverage withGapSeqNo(long newGapSeqNo) {
        return new ExportCoverage(
                epochs,
                seqNo,
                votingRelaysByRegion,
                formerHome,
                gatewayRegion,
                allowsMissingWrites,
                newGapSeqNo,
                coveredRelays,
                directories);
    }

    public ExportCoverage withCoveredRelays(List<String> newCoveredRelays) {
        return new ExportCoverage(
                epochs,
                seqNo,
                votingRelaysByRegion,
                formerHome,
                gatewayRegion,
                allowsMissingWrites,
                gapSeqNo,
                newCoveredRelays,
                directories);
    }

    public ExportCoverage withDirectories(CompletedRecovery.Directories newDirectories) {
        return new ExportCoverage(
                epochs,
                seqNo,
                votingRelaysByRegion,
                formerHome,
                gatewayRegion,
                allowsMissingWrites,
                gapSeqNo,
                coveredRelays,
                newDirectories);
    }

    /** A re-seed in the export's history supersedes every earlier position. One from a relay of release 0.4.0 has no epoch. */
    public boolean containsPosition(History.Position position) {
        History history = LostHistories.createHistory(epochs);
        return position.seqNo() < history.reseedSeqNo()
                || (position.epochId() == 0 ? position.seqNo() <= seqNo : history.containsPosition(position, seqNo));
    }
}
