package dev.tidemark.channel;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Tick;

/** A position from which a stream can start without the records before it: a tick, and the catalog in force there. */
public record Checkpoint(Tick tick, Catalog catalog) {}
