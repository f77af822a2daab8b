package dev.tidemark.index.store;

/**
 * How near an index node's disk is to full. Work that can be repeated later yields its space to the serving replicas.
 */
public enum DiskPressure {
    NONE,

    /** Less than the reserve is free. Generations that do not serve stop their backfills and copies. */
    LOW_SPACE,

    /**
     * Less than half of the reserve is free. Obsolete commits are no longer kept for the copies of peers, and the
     * replicas of those generations are deleted.
     */
    CRITICAL
}
