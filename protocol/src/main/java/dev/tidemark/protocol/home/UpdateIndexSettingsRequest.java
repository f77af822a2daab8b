package dev.tidemark.protocol.home;

/** Changes settings that need no rebuild, in every generation of an index. The sender validates them. */
public record UpdateIndexSettingsRequest(String indexName, String changesJson) implements CatalogChange.OfIndex {}
