package dev.tidemark.protocol.home;

import dev.tidemark.core.catalog.Catalog;

/** A committed catalog. A read point at or past {@code tickSeqNo} uses this catalog or a later one. */
public record CatalogResponse(Catalog catalog, long tickSeqNo) {}
