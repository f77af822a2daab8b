package dev.tidemark.protocol.history;

import dev.tidemark.core.catalog.Catalog;
import java.util.Objects;

/**
 * The changes of the catalog that home has lost. An index that neither catalog has is not affected.
 *
 * @param base the catalog at {@code sharedSeqNo}, the last position that home shares with the lost history
 * @param survivor the catalog at the end of that history
 */
public record CatalogTransition(EncodedCatalog base, EncodedCatalog survivor, long sharedSeqNo) {
    public CatalogTransition {
        Objects.requireNonNull(base, "[base] is required");
        Objects.requireNonNull(survivor, "[survivor] is required");
    }

    public static CatalogTransition create(Catalog base, Catalog survivor, long sharedSeqNo) {
        return new CatalogTransition(
                EncodedCatalog.encodeCatalog(base), EncodedCatalog.encodeCatalog(survivor), sharedSeqNo);
    }
}
