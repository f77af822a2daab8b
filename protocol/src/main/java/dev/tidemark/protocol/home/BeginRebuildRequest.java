package dev.tidemark.protocol.home;

/**
 * Starts a rebuild from the JSON {@code body} of {@code POST /{index}/_rebuild}. The new generation is the index's target
 * generation in the response.
 *
 * @param expectedBeginSeqNo the {@code getTargetDefinitionSeqNo} of the index from which {@code body} was derived, or 0
 */
public record BeginRebuildRequest(String indexName, byte[] body, long expectedBeginSeqNo)
        implements CatalogChange.OfIndex {
    public BeginRebuildRequest(String indexName, byte[] body) {
        this(indexName, body, 0);
    }
}
