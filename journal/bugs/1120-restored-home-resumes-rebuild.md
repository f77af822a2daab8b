# 1120. A restored home finishes the backup's aborted rebuild during the hold, and a hidden field returns

**Found by** an independent model tester, on real processes.

**How it showed.** A restored home finishes the backup's aborted rebuild during the hold, and a hidden field returns.

**Cause,** by reading. `RebuildMonitor` plans cutovers during a write hold, and `CatalogRecovery.canCopyIndex` takes that cutover for an operator's change. Planning none until a re-seed has begun should fix it, with 1121.

**Open.** No fix has been tried yet.

**Test.** `operator_restored_home_resumes_rebuild`, which is expected to fail.
