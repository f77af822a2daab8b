package dev.tidemark.home.api;

/** Returns {@code region} to the generation that it retains; status 503 unless that is current there. */
public record RollBackRegionRequest(String indexName, String region) implements CatalogChange.OfRebuild {}
