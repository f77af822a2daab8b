package dev.tidemark.protocol.home;

/** Begins the drain of a node, or cancels it if not {@code draining}. */
public record DrainNodeRequest(String node, boolean draining) implements CatalogChange {}
