package dev.tidemark.protocol.home;

import org.jspecify.annotations.Nullable;

/** Restores the deleted index {@code uuid}, under its former name if {@code newName} is null. */
public record RestoreIndexRequest(String uuid, @Nullable String newName) implements CatalogChange {}
