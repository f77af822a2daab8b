package dev.tidemark.protocol.home;

/** As {@link ReseedRequest}, but during a write hold the re-seed begins only with the end of that hold. */
public record DeferReseedRequest() implements CatalogChange {}
