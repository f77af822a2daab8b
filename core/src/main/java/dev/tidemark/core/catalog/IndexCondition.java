package dev.tidemark.core.catalog;

import dev.tidemark.core.ApiError;
import java.util.Optional;

/**
 * The index and the definition under which a region has selected the documents of a write. The write is valid only while both are current
 * at home.
 *
 * @param indexName the name or alias that the client sent
 * @param definitionDigest see {@link Layout#computeDefinitionDigest}
 */
public record IndexCondition(String indexName, long indexId, String definitionDigest) {
    public static final String ERROR_TYPE = "stale_region_exception";

    /** Returns the error of status 412 if the condition does not hold in {@code catalog}. */
    public Optional<ApiError> findViolation(Catalog catalog) {
        IndexMetadata index = catalog.findIndex(indexName).orElse(null);
        if (index == null || index.id() != indexId) {
            return createViolation("[" + indexName + "] no longer names the index that this region has searched, but "
                    + (index == null ? "no index" : "another index [" + index.name() + "]")
                    + "; the region writes by query again once it has caught up");
        }
        Generation current = index.getCurrentGeneration();
        if (!current.layout().computeDefinitionDigest().equals(definitionDigest)) {
            return createViolation("generation " + current.publicNumber() + " of index [" + index.name()
                    + "] differs in its mappings, analysis or indexing version from the one that this region has searched"
                    + "; a write by query needs its cutover, or a region that has switched");
        }
        return Optional.empty();
    }

    private static Optional<ApiError> createViolation(String reason) {
        return Optional.of(new ApiError(412, ERROR_TYPE, reason));
    }
}
