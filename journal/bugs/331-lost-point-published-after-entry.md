# 331. Two relays could serve the lost history after the third had left it

**Found by** a model fixer, by reading; confirmed by `models/lost_history.pml`, and not run on real processes.

**How it showed.** Relay A rightly entered a rolled-back home's epoch, since no lost position had been served. B then copied lost records from C, and both served them. B lost its disk and followed A, and the two served the new history without a re-seed.

**Cause.** One relay's entry does not stop the other two. B still took home's position as its floor. With C up, it learned the lost point, but only an index node could object to a new point above it.

**Fix.** A relay tracks the highest point in any register, with its epoch (`PointEpoch`). Home's position is a floor only once that point has passed the restore, both peers have answered, or one is drained. A relay whose history
lacks that point publishes nothing, and reports the mismatch.

**Tests.** `HomeFloorTest`; `FLOOR_BEFORE_POINT` and `NO_POINT_CHECK` in the model.

**Cost.** The wait of [297](297-old-relay-disk-vouches-for-rollback.md) lasts until the point has passed the reboot, not only the log.

**A register without the point's catalog.** A register first read its epoch from the catalog at the point's position. It could lack that catalog, or hold one of another history, and then only the index nodes objected.
`NO_REGISTER_EPOCH` in the model and `HomeFloorTest.registerNamesTheEpochOfAPointWhoseCatalogItLacks` show it; it was not run on real processes.
The epoch now travels with the tick through proposals, exchanges and merges, and is stored in the register (`EpochTick`). A relay also compares its own register with its log.
