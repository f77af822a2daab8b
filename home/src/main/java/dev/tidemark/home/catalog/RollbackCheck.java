package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.mapping.HiddenFields;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an unconfirmed rollback to a generation that may reveal more of the fields which the serving one hides.
 *
 * @param region the one region that returns, or null if all do
 */
public record RollbackCheck(String indexName, @Nullable String region, boolean confirmsSourceChange) {
    /** Returns {@code next}, which is {@code current} after the rollback, or throws status 400. */
    public Catalog checkRollback(Catalog current, Catalog next) {
        IndexMetadata index = next.getIndex(indexName);
        Generation restored = region == null ? index.getTargetGeneration() : index.getActiveGeneration(region);
        Generation serving = current.getIndex(indexName).getNewestActiveGeneration();
        List<String> exposedFields = HiddenFields.listExposedFields(serving.layout(), restored.layout());
        if (!confirmsSourceChange && !exposedFields.isEmpty()) {
            throw ApiException.illegalArgument(
                    "the previous layout returns, or indexes differently, the hidden fields " + exposedFields
                            + "; confirm the rollback with the parameter " + RebuildOptions.CONFIRMED_FIELDS_KEY
                            + "=_source (--confirm-field-changes of tidemark rebuild)");
        }
        return next;
    }
}
