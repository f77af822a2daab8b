package dev.tidemark.core.resources;

/** The order in which tasks get a node's cores, from the highest priority to the lowest. It labels their CPU time. */
public enum Priority {
    /** The live stream of a serving generation. */
    APPLY,
    /** Searches and document lookups. */
    SEARCH,
    /** File operations, which mostly wait for the disk. */
    STORAGE,
    /** The large merges and the backfills of a serving generation. They yield, down to a minimum share. */
    MAINTENANCE,
    /** All work for a generation that does not serve. It yields, down to {@code rebuild.cpu_ratio}. */
    BACKGROUND;

    boolean isYielding() {
        return this == MAINTENANCE || this == BACKGROUND;
    }
}
