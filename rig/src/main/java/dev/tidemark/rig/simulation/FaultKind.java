package dev.tidemark.rig.simulation;

/** The faults and operator actions that a seed can enable. */
enum FaultKind {
    KILL,
    PAUSE,
    POWER_LOSS,
    EMPTY_DISK,
    OLD_DISK,
    FULL_DISK,
    /** One {@link Slowdown}. */
    SLOW_NODE,
    CORRUPT_DISK,
    /** Isolates one node, or cuts it from one other, in one direction or both. */
    NODE_PARTITION,
    /** Cuts the link between two regions, in one direction or both. */
    LINK_PARTITION,
    /** Cuts a region off, often for longer than the channel's retention. */
    REGION_OUTAGE,
    /** Every node of a region loses power, while its links are up. */
    REGION_POWER_LOSS,
    /** Every node of a region loses power while the region is cut off, and must serve before it is reconnected. */
    ISOLATED_POWER_LOSS,
    /** Reorders, duplicates and drops messages. */
    MESSAGE_FAULTS,
    LEADER_CHANGE,
    /** Stops or resumes the writes. */
    IDLE_HOME,
    HOME_REBUILD,
    LOCAL_REBUILD,
    ABORTED_REBUILD,
    ROLLED_BACK_REBUILD,
    /** Changes {@code number_of_replicas}, after which home adds, drops and moves replicas. */
    REPLICA_COUNT_CHANGE,
    /** Drains a voting relay, so that a leaf relay replaces it, in a scenario that has one. */
    RELAY_REPLACEMENT,
    /** Drains a node that is no relay, in a scenario that has one. */
    INDEX_NODE_DRAIN,
    /** Gives every index a new generation, which each region must build at once. */
    RESEED,
    /** Creates an index, or deletes it and soon creates it again. */
    INDEX_RECREATION,
    /** Deletes an index, and soon restores the latest deleted index of its name. */
    INDEX_RESTORE,
    /** Moves home to the region of a node. Only scenarios with log nodes outside home enable it. */
    HOME_MOVE
}
