package dev.tidemark.protocol.home;

import org.jspecify.annotations.Nullable;

/** Pauses or resumes the rebuild in {@code region}, or in every region if it is null. From cluster version 0.6 on. */
public record PauseRebuildRequest(
        String indexName, @Nullable String region, boolean paused) implements CatalogChange.OfRebuild {}
