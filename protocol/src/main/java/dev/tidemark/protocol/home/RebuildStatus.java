package dev.tidemark.protocol.home;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an index's latest rebuild.
 *
 * @param regions by region, in topology order
 * @param exposingRegions those that are not known to apply the target's {@code _source} filter; empty from a leader of release 0.4.0
 */
public record RebuildStatus(
        int generation,
        State state,
        @Nullable String error,
        Map<String, RegionProgress> regions,
        List<String> exposingRegions) {
    public RebuildStatus {
        exposingRegions = Objects.requireNonNullElse(exposingRegions, List.of());
    }

    /** The lower-case name is the API's {@code state}. */
    public enum State {
        BUILDING,
        PAUSED,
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
