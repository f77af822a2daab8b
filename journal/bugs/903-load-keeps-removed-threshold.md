# 903. `load` kept a slow log threshold that was removed

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** `recover` printed "changed the settings", and the index still had the threshold.

**Cause.** `load` sent the object `search` whole, and home merges it into its own.

**Fix.** During the hold, the whole definition is copied ([901](901-recover-fails-after-in-place-change.md)). After it, `load` sends null for each leaf that the export lacks.

**Test.** `ExportTargetTest.removesEachLeafOfASettingThatTheExportLacks`.

**Cost.** None.
