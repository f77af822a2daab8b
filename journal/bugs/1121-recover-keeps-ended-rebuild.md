# 1121. `recover` did not repeat an abort or the deletion of a previous generation

**Found by** an independent model tester, on real processes.

**How it showed.** Home rejected a saved document that did not fit the backup's extra generation. `recover` exited with 1, and the hold stayed.

**Cause.** `CatalogRecovery` compared only the layouts that the regions serve after a re-seed. The rows are loaded before it, and validated against every generation in use.

**Fix.** If the lost history has changed a rebuild in any way, and home has other generations than the survivor keeps, the index is copied. That also covers a last cutover, and a previous generation that only the survivor retains. The final comparison names such a difference.

**Test.** `CatalogRecoveryTest.repeatsTheAbortOfTheRebuildInTheBackup`, `repeatsTheDeletionOfAPreviousGeneration` and `repeatsTheLastCutoverOfTheRebuildInTheBackup`; `operator_recover_keeps_ended_rebuild`.

**Cost.** A region that follows home during the hold backfills that index once more.
