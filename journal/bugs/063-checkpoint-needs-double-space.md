# 63. A node whose store takes over half its disk never rejoins

**Found by** an independent model tester of the libraries under the log.

**How it showed.** After an outage beyond the retention, the node refused the checkpoint every second for lack of space.

**Cause.** It deleted its obsolete store only after the copy.

**Fix.** If that makes room, the node deletes its store and its entries first, and keeps its id and its floors. It does
so only if the leader has purged an entry that it lacks, which proves that a majority without it has all of its entries.
A Ratis candidate ignores the vote of an empty log, so a voter with a log floor no longer reports its last entry.

**Tests.** `LogCheckpointTest.deletesAnObsoleteStateThatLeavesNoRoomForTheCheckpoint` and
`library_checkpoint_needs_double_space.py`.

**Cost.** During such a copy the node has no old state to fall back on, should both other disks be lost.
