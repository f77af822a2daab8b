# 331. Two relays could serve the lost history after the third had left it

**Found by** a model fixer, by reading; confirmed by `models/lost_history.pml`, and not run on real processes.

**How it showed.** Relay A rightly entered a rolled-back home's epoch, since no lost position had been served. B then copied lost records from C, and both served them. B lost its disk and followed A, and the two served the new history without a re-seed.

**Cause.** One relay's entry does not stop the other two. B still took home's position as its floor. With C up, it learned the lost point, but only an index node could object to a new point above it.

**Fix.** A relay tracks the highest point in any register, with its epoch (`PointEpoch`). Home's position is a floor only once that point has passed the restore, both peers have answered, or one is drained. A relay whose history
lacks that point publishes nothing, and reports the mismatch.

**Tests.** `HomeFloorTest`; `FLOOR_BEFORE_POINT` and `NO_POINT_CHECK` in the model.

**Cost.** The wait of [297](297-old-relay-disk-vouches-for-rollback.md) lasts until the point has passed the reboot, not only the log.

**Lead.** In the model, a register always knows its point's epoch. A real one reports none until it has fetched that point's catalog. If no answering register has it, only the index nodes object.
The relays alone do not exclude this. In a variant of the model, a relay objects only to a point whose epoch it learned in a merge, and a register names that epoch only if its own log has lost records.
That variant is violated, and holds if every register names the epoch. It has no index node and no fetch of a catalog. Not run on real processes.
