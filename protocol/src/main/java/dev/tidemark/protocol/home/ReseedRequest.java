package dev.tidemark.protocol.home;

/** Makes every region replace its state with home's. Fails with status 409 unless a region has another history. */
public record ReseedRequest() implements CatalogChange {}
