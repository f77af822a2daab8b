package dev.tidemark.index.runtime;

/** The classes of an index node's work, from the highest priority to the lowest. */
public enum WorkClass {
    /** The live stream of a serving generation: its records, snapshots, flushes and merges under 512 MB. */
    APPLY,
    /** Searches and document lookups. */
    SEARCH,
    /** The commits, scrubs and file copies of a serving generation, which mostly wait for the disk. */
    STORAGE,
    /** The large merges and the backfills of a serving generation. They yield, down to a minimum share. */
    MAINTENANCE,
    /** All work for a generation that does not serve. It yields likewise, and also to delayed searches. */
    BACKGROUND;

    boolean isYielding() {
        return this == MAINTENANCE || this == BACKGROUND;
    }
}
