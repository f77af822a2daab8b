package dev.tidemark.index.replica;

/**
 * The state of a replica that does not serve and was deleted for disk space. Its deletion may be what ends the pressure, so it is
 * restored only once on the same space. After that it is abandoned until more is free. Confined to the event loop.
 */
final class Eviction {
    private static final double REQUIRED_GROWTH_FACTOR = 1.1;

    private boolean active;
    private boolean retried;
    private boolean abandoned;
    private boolean deleted;

    /** Rises with each attempt, also if the file system frees deleted files late. */
    private double requiredFreeBytes;

    private long initialFreeBytes;

    /** The space that became free before the replica's files were deleted, which thus did not occupy it. */
    private long unrelatedBytes;

    void beginEviction(boolean abandons, long freeBytes) {
        initialFreeBytes = freeBytes;
        unrelatedBytes = 0;
        active = true;
        deleted = false;
        abandoned = abandons || retried;
    }

    void abandonReplica() {
        abandoned = true;
    }

    /** Returns whether the replica stays closed. */
    boolean isActive() {
        return active;
    }

    boolean isAbandoned() {
        return active && abandoned && deleted;
    }

    /** Takes the free space just before a deletion that was delayed. */
    void beginDeletion(long freeBytes) {
        unrelatedBytes = Math.max(0, freeBytes - initialFreeBytes);
    }

    /** Takes the free space once the replica's files are gone. Later calls have no effect. */
    void recordDeletion(long freeBytes) {
        if (!deleted && abandoned) {
            requiredFreeBytes =
                    REQUIRED_GROWTH_FACTOR * Math.max(requiredFreeBytes, (double) (freeBytes - unrelatedBytes));
        }
        deleted = true;
    }

    /** Ends the eviction, on a disk without pressure, if another attempt can succeed. Returns whether it did. */
    boolean tryEndEviction(long freeBytes) {
        if (!active || (abandoned && (!deleted || (double) freeBytes < requiredFreeBytes))) {
            return false;
        }
        active = false;
        retried = true;
        return true;
    }
}
