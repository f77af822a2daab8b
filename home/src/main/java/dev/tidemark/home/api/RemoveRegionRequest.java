package dev.tidemark.home.api;

/** Removes a region with all its nodes. */
public record RemoveRegionRequest(String region) implements CatalogChange {}
