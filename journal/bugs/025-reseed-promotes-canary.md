# 25. A re-seed gave a canary's layout to every region

**Found by** an independent model tester of the operator's procedures.

**How it showed.** A region that was never released answered with the canary's analyzer: 0 of 100 matches. The rollback got 404.

**Cause.** `CatalogEditor.replaceGenerations` kept one generation, with the newest layout that any region served. During a
rollback, that was the rejected one.

**Fix.** It renumbers every generation in use, and keeps the rebuild with its fallback. Regions that may cut over start on the
target. With `--replace-topology`, a region that the backup lacks waits on the oldest layout if the cutover is manual.

**Tests.** `CatalogEditorTest.keepsACanaryAndItsRollbackWhenItReplacesGenerations`; the script `operator_reseed_promotes_canary`.

**Cost.** During a canary or `keep_previous`, a re-seed backfills two generations of that index instead of one.

**Tried or considered in vain.** Giving every region the old layout is simpler, but takes fields away from the canary's clients.
