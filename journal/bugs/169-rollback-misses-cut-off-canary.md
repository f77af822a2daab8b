# 169. A cut-off canary keeps a rolled-back layout while a later manual rebuild waits

**Found by:** an independent model tester of histories, and at the same time from an earlier lead.

**How it showed:** 45 s after its cut had ended, the canary still returned a banned listing from the layout that the operator had withdrawn.

**Cause:** A region built and switched only to the newest generation, for which it was not released. The same withheld an automatic rebuild that it had missed.

**Fix:** While a region is not released for a rebuild, it first switches to the generation before that rebuild, unless it was never released for that
one either (`IndexMetadata.getNextGeneration`).

**Tests:** `RebuildTest.completesAMissedRollbackWhileALaterRebuildWaitsForItsRelease`; the scripts `rebuild_rollback_misses_cut_off_canary` and
`rebuild_canary_keeps_rolled_back_layout`.

**Cost:** That region begins the later rebuild only afterwards. If just one of its index nodes and the leader runs 0.2.0, it does not become `ready`
until it is released.

**Rejected:** A 409 for the later rebuild: one outage would block the correction everywhere. Releasing the region for the later layout: nobody has tried that one.
