package dev.tidemark.core.record;

import dev.tidemark.core.catalog.Catalog;

/** Replaces the whole catalog. Its batch holds exactly this record and a tick. */
public record CatalogRecord(Catalog catalog) implements LogRecord {
    @Override
    public long seqNo() {
        return catalog.seqNo();
    }
}
