package dev.tidemark.index.runtime;

import java.util.concurrent.Executor;

/**
 * The executors for blocking work. A simulation passes its event loop for each.
 *
 * @param live applies the live stream and opens readers; at most one task per subscription
 * @param background does the same at low priority, for a shard that is being built
 * @param bulk indexes and scans backfill chunks, with the CPU time that the others leave over (I7)
 * @param disk opens, commits, verifies, copies and deletes files
 */
public record IndexExecutors(Executor live, Executor background, Executor bulk, Executor disk) {
    /** For a scheduler without priorities. */
    public IndexExecutors(Executor live, Executor bulk, Executor disk) {
        this(live, live, bulk, disk);
    }
}
