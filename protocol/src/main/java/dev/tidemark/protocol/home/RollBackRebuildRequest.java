package dev.tidemark.protocol.home;

/**
 * Returns every region to the generation before the latest rebuild; status 409 once that is deleted.
 *
 * @param confirmsSourceChange whether that generation may return fields that the current one hides
 */
public record RollBackRebuildRequest(String indexName, boolean confirmsSourceChange)
        implements CatalogChange.OfRebuild {
    public RollBackRebuildRequest(String indexName) {
        this(indexName, false);
    }
}
