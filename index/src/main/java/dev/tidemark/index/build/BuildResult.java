package dev.tidemark.index.build;

import org.jspecify.annotations.Nullable;

/** {@code unindexedDocumentError} names a document that violates the new layout, if there is one. */
public record BuildResult(long documentCount, @Nullable String unindexedDocumentError) {}
