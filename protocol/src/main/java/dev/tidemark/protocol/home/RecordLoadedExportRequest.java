package dev.tidemark.protocol.home;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells a home that holds writes that the export of {@code indexName} is completely loaded.
 *
 * @param regionIndexNames all indexes of the exported region
 * @param sharedSeqNo the last position that the export's history shares with home's
 * @param coverage null from a gateway or a tool of release 0.4.0
 */
public record RecordLoadedExportRequest(
        String indexName,
        List<String> regionIndexNames,
        long sharedSeqNo,
        @Nullable ExportCoverage coverage) implements CatalogChange {
    public ExportCoverage getCoverage() {
        return Objects.requireNonNullElse(coverage, ExportCoverage.NONE);
    }
}
