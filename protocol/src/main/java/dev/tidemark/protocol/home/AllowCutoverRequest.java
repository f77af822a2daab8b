package dev.tidemark.protocol.home;

import org.jspecify.annotations.Nullable;

/** Lets {@code region}, or every region if it is null, switch to the new generation once it is ready. */
public record AllowCutoverRequest(
        String indexName, @Nullable String region) implements CatalogChange.OfRebuild {}
