package dev.tidemark.protocol.home;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an index's latest rebuild.
 *
 * @param regions by region, in topology order
 */
public record RebuildStatus(
        int generation, State state, @Nullable String error, Map<String, RegionProgress> regions) {
    /** The lower-case name is the API's {@code state}. */
    public enum State {
        BUILDING,
        READY,
        ACTIVE,
        FAILED,
        ABORTED
    }

    /** The progress in one region; {@code etaMs} is null while no rate is known. */
    public record RegionProgress(
            State state,
            long documentsDone,
            long documentsTotal,
            @Nullable Long etaMs) {}
}
