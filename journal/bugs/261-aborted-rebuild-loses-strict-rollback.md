# 261. An aborted rebuild lost the rollback of a canary that adds a field under `dynamic: strict`

**Found by** an independent model tester of clients and rebuilds.

**How it showed.** A canary added a field, a region was cut off, and a later rebuild began and was aborted. The canary's rollback got 409.

**Cause.** A gap in the fix of [232](232-later-rebuild-loses-rollback.md). For a pure addition of fields, only a retained generation stays strict, and the later rebuild had ended that retention.

**Fix.** `Fallback.strictGenerationNumber` keeps that generation strict through later rebuilds, until it is released or no rollback can return to it. It is set only if no write could violate the generation until then.

**Tests.** `InterruptedRebuildTest.enforcesStrictForTheRollbackOfAnInterruptedCanaryUntilItsRelease`; the script `rebuild_aborted_rebuild_loses_strict_rollback`.

**Cost.** The added field stays unwritable meanwhile, as during the canary. One new component of the catalog; a leader of 0.2.0 drops it, and the rollback is then refused.

**Rejected.** Restoring the retention after the abort. The regions that have switched would build the generation again, whether or not a rollback follows.
