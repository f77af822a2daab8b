# 1463. `load` deleted a relisting if rebuilds had set and reset `allow_recreate`

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The new home allowed recreation by a rebuild, relisted an id, and forbade it by another rebuild. The old home's earlier delete then removed the relisting.

**Cause.** An exported delete wins if `allow_recreate` has been false since the backup. Only `PUT _settings` recorded a change of it.

**Fix.** `CatalogEditor` records it whenever the generation whose setting applies is replaced by one with another value: in a cutover, a rollback or a re-seed.

**Test.** `CatalogRecoveryTest.recordsAChangeOfAllowRecreateByARebuild`.

**Cost.** None.
