package dev.tidemark.home.api;

/** Removes a drained node. */
public record RemoveNodeRequest(String node) implements CatalogChange {}
