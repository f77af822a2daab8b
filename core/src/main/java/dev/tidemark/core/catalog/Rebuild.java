package dev.tidemark.core.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest rebuild of an index.
 *
 * @param cutoverRegions with {@code manualCutover}, the regions that may switch once they are ready
 */
public record Rebuild(
        int generation,
        State state,
        boolean manualCutover,
        List<String> cutoverRegions,
        @Nullable String error) {

    /** A rebuild stays {@code STARTED} after its cutovers; the active generations show those. */
    public enum State {
        STARTED,
        FAILED,
        ABORTED
    }
}
