package dev.tidemark.core.record;

/** One entry of the home log's total order. Only an attribute update needs an earlier record, its document's last put. */
public sealed interface LogRecord permits DocumentRecord, Tick, CatalogRecord {
    long seqNo();
}
