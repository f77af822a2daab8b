package dev.tidemark.protocol.home;

/**
 * Changes the analysis or adds to the mappings without a rebuild, in every generation of an index. Needs cluster version 0.4.
 *
 * @param settingChangesJson as in {@link UpdateIndexSettingsRequest}, and may have {@code analysis}
 */
public record UpdateDefinitionRequest(String indexName, String settingChangesJson, byte[] mappingAdditions)
        implements CatalogChange.OfIndex {}
