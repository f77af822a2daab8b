package dev.tidemark.protocol.home;

/** Removes a region with all its nodes. */
public record RemoveRegionRequest(String region) implements CatalogChange {}
