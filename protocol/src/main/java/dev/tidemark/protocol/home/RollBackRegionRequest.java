package dev.tidemark.protocol.home;

/**
 * Returns {@code region} to the generation that it retains; status 503 unless that is current there.
 *
 * @param confirmsSourceChange as in {@link RollBackRebuildRequest}
 */
public record RollBackRegionRequest(String indexName, String region, boolean confirmsSourceChange)
        implements CatalogChange.OfRebuild {
    public RollBackRegionRequest(String indexName, String region) {
        this(indexName, region, false);
    }
}
