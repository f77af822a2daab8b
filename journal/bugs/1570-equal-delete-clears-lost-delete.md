# 1570. An `external_gte` delete with the backup's version let a replay revive a listing

**Found by** a review of the fix of [1240](1240-derived-delete-revives-listing.md), and confirmed in the simulated home.

**How it showed.** The backup had version 10, and the delete's version was lost. After a delete with `external_gte` and version 10, a replayed put of version 15 got 201 instead of 410.

**Cause.** Every accepted versioned delete replaced the mark `LOST_DELETE`, although an equal version adds no bound, and the error demands a higher one.

**Fix.** An equal delete succeeds, and keeps the mark. The row of an export still replaces it, because that has the true version.

**Test.** `LostDeleteTest.refusesRecreationAfterADeleteWithTheVersionOfTheBackup`.

**The limit.** Home cannot tell the operator's higher delete from a replayed one between the backup's version and the lost one.
