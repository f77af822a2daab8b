package dev.tidemark.core.catalog;

/** Why an epoch of the {@link History} began. */
public enum EpochCause {
    /** A leader was elected, and holds every record that was committed before. */
    ELECTION,
    /** As {@link #ELECTION}, but the leader cannot exclude that the disks of the log nodes were rolled back. */
    POSSIBLE_ROLLBACK,
    /** The log nodes were restored from a backup. */
    RESTORE,
    /** A re-seed has superseded every earlier position. */
    RESEED
}
