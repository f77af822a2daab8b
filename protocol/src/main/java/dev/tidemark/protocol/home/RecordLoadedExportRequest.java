package dev.tidemark.protocol.home;

import java.util.List;

/**
 * Tells a home that holds writes that the export of {@code indexName} is completely loaded.
 *
 * @param regionIndexNames all indexes of the exported region
 * @param sharedSeqNo the last position that the export's history shares with home's
 */
public record RecordLoadedExportRequest(String indexName, List<String> regionIndexNames, long sharedSeqNo)
        implements CatalogChange {}
