package dev.tidemark.protocol.home;

import dev.tidemark.protocol.history.CatalogTransition;

/** Repeats each change of {@code transition} whose subject home has not changed since. Without a write hold, it only creates indexes. */
public record RecoverCatalogRequest(CatalogTransition transition) implements CatalogChange {}
