# 1120. A restored home finished the backup's aborted rebuild during the hold, and a hidden field returned

**Found by** an independent model tester, on real processes.

**How it showed.** The backup was taken during a rebuild that exposes `phone`, which the operator then aborted. Home's emptied region built it before `recover` ran. `recover` exited with 0, and every region returned `phone`.

**Cause.** `RebuildMonitor` planned cutovers during a write hold. Home then differed from the backup, so `CatalogRecovery` took the cutover for an operator's change.

**Fix.** During a hold, a rebuild that began before it neither switches a region nor fails, and no previous generation expires. Suspending every rebuild was rejected: after `reseed --before-load`, `load` asks for one.

**Test.** `RebuildTest.suspendsTheRebuildOfABackupUntilTheWriteHoldEnds` and `keepsThePreviousGenerationDuringTheWriteHold`; `operator_restored_home_resumes_rebuild`.

**Cost.** `keep_previous` starts again when the hold ends.
