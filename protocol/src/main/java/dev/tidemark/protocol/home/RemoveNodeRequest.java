package dev.tidemark.protocol.home;

/** Removes a drained node. */
public record RemoveNodeRequest(String node) implements CatalogChange {}
