# 1022. `recover` failed while the restored home's region backfilled

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** With a backfill of over 30 s, it exited with 1 and said that the region does not answer.

**Cause.** It took a missing `lag_ms` for a missing report, and a region without a read point has no lag.

**Fix.** [The hold ends only on evidence](../write-hold.md#the-end-of-the-hold): a region is confirmed by its relays' logs, whatever its replicas do.

**Test.** `RegionEvidenceTest.endsTheHoldOnceEveryRegionFollowsHome`, whose reports have neither a read point nor a lag.

**Cost.** None.
