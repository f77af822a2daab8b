# 250. A region that a rolled-back home did not know met `min_watermark` with the lost history

**Found by** an independent model tester of the core, by reading; reproduced by a model fixer.

**How it showed.** Home's disks returned to a time before a region was added. A get there with the `_seq_no` of a new write returned 404 instead of 412.

**Cause.** The fix of [26](026-export-tombstones-and-late-load.md) omits the jump if every region follows home, but the list of regions was rolled back too.

**Fix.** That exception no longer applies to a history with a restore or a possible rollback ([208](208-region-follows-rolled-back-home.md)).

**Tests.** `LostHistoryGuardTest.skipsPositionsAfterAPossibleRollbackAlthoughEveryKnownRegionFollows`; the script `operator_min_watermark_after_rollback --added-region`.

**Cost.** Positions always jump after a reboot of most log nodes.

**Limit.** An emptied home whose `cluster.yaml` lacks a region starts like a new cluster, without a jump. Fixed by [296](296-min-watermark-met-by-lost-history.md).
