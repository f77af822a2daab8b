package dev.tidemark.protocol.home;

/** Ends the access of a node that is no member, and whose removal the catalog has not recorded. */
public record RevokeNodeRequest(String node) implements CatalogChange {}
