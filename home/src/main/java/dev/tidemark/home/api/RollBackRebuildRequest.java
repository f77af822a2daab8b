package dev.tidemark.home.api;

/** Returns every region to the generation before the latest rebuild; status 409 once that is deleted. */
public record RollBackRebuildRequest(String indexName) implements CatalogChange.OfRebuild {}
