package dev.tidemark.protocol.history;

import dev.tidemark.core.catalog.History;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The indexes at an earlier position, or null if the log lacks it. {@code epochs} are those of the relay's whole log. A gateway of release 0.4.0 sends no {@code catalog}. */
public record PastIndexes(
        List<History.Epoch> epochs,
        @Nullable List<ServedIndex> indexes,
        @Nullable EncodedCatalog catalog) {}
