package dev.tidemark.protocol.home;

/** Stops keeping the generation before the latest rebuild in the regions that have switched. */
public record ReleaseGenerationRequest(String indexName) implements CatalogChange.OfRebuild {}
