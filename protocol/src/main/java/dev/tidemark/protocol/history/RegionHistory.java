package dev.tidemark.protocol.history;

import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.History;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A region at its read point.
 *
 * @param homeEpochs null if home did not answer
 * @param remoteRelays the voting relays of the other regions
 * @param catalog null from a gateway of release 0.4.0
 */
public record RegionHistory(
        String name,
        long watermark,
        List<History.Epoch> epochs,
        @Nullable List<History.Epoch> homeEpochs,
        List<String> relays,
        List<String> remoteRelays,
        List<ServedIndex> indexes,
        Map<Long, ChangePositions> changesByIndexId,
        @Nullable EncodedCatalog catalog) {}
