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
     * unfinished backfills of those generations are deleted.
     */
    CRITICAL;

    private static final long MAX_RESERVED_BYTES = 1L << 30;

    /**
     * Returns the next pressure. It ends only at 1.5 times the reserve, which is a tenth of the disk and at most 1 GB.
     */
    public DiskPressure update(long freeBytes, long totalBytes) {
        long reservedBytes = Math.min(MAX_RESERVED_BYTES, totalBytes / 10);
        if (freeBytes < reservedBytes / 2) {
            return CRITICAL;
        }
        return freeBytes < (this == NONE ? reservedBytes : reservedBytes * 3 / 2) ? LOW_SPACE : NONE;
    }
}
