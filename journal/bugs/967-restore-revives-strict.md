# 967. A restore revived `dynamic: strict` and a forbidden rollback

**Found by** two independent model testers, of writes and of recovery. A manual cutover held a region two generations behind, and the index was deleted and restored, or home was. Updates of saved documents then got 400, and a rollback 202. A field could be added in place without its saved values, and a delete by query removed their documents.

**Cause.** `CatalogEditor.renumberGenerations` dropped a fallback whose generation was gone. Only a rebuild of release 0.1.0 has no fallback, and that one can be rolled back and keeps `strict`.

**Fix.** The fallback stays, with all of its components. The number of a generation that is gone is below every new one, so it still names none.

**Cost.** None. An index that 0.4.0 has restored in this state stays in it until the held region switches.

**A related suspicion.** A restore between the announcement of a `_source` filter and the first cutover drops the filter, as an abort does. That is no leak: until a cutover, `GET _mapping` does not show the filter, and `PUT _mapping` is not acknowledged. After one, the restore keeps it (`CanaryRegionTest.restoresAnAnnouncedFilterExactlyIfARegionHasSwitched`, which passed before this change too).

**Tests.** `CanaryRegionTest.keepsStrictWaivedThroughARestoreOrAReseed`. `neverTrustsAWaivedStrictOrLowersAGenerationThroughRandomChanges` crosses rebuilds, rollbacks, restores and changes of the regions, and requires that a waived `strict` is never trusted again.
