package dev.tidemark.protocol.home;

/** Drops the documents of the deleted index {@code uuid} before its retention ends. */
public record PurgeIndexRequest(String uuid) implements CatalogChange {}
