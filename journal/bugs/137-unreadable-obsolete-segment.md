# 137. A bad sector in an obsolete Raft segment blocks the election

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** With one node dead, a read error in an old segment of another left no leader. Version 0.2.0 deleted
that segment.

**Cause.** The fix of bug 108 let no read error delete anything, not even entries that the store already includes.

**Fix.** Such a segment is deleted again, which is only an early purge.

**Tests.** `LogStorageTest.purgesAnUnreadableSegmentThatTheStateIncludes` and
`raftsync_obsolete_bad_sector_blocks_election.py`.

**Cost.** A lagging follower may then need a checkpoint.
