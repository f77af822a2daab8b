# 901. `recover` failed after a synonym edit or a new field

**Found by** an independent model tester of upgrades, on real processes.

**How it showed.** It exited with 1 and "needs a rebuild", and all writes stayed refused.

**Cause.** `load` repeated five known settings, and took any other difference for a rebuild.

**Fix.** [Home merges the survivor's catalog](../catalog-recovery.md). During the hold, `recover` and `load` copy the whole definition before the rows, so a lost rebuild is repeated too.

**Test.** `CatalogRecoveryTest.repeatsAChangeInPlace`; `BackupIT.recoversTheWritesAfterABackupInOneCommand`.

**Cost.** That of [898](898-recover-omits-deleted-indexes.md).

**Rejected.** To send the difference as `PUT _mapping` and `PUT _settings`. That is one more list of known changes, and home can refuse one that it had accepted.
