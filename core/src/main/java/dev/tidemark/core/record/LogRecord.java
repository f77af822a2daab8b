package dev.tidemark.core.record;

/** One entry of the home log's total order. Every record is full state: applying it needs no earlier record. */
public sealed interface LogRecord permits DocumentRecord, Tick, CatalogRecord {
    long seqNo();
}
