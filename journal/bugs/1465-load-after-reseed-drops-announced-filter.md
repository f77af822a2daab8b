# 1465. After `reseed --before-load`, `load` exited with 0 although an applied `_source` filter was lost

**Found by** an independent model tester of the operator's tools, on real processes. It is the remainder of [1023](1023-recover-drops-announced-filter.md) in a recovery by hand.

**How it showed.** A rebuild hid `phone`, and a region applied that filter while it still backfilled. After the restore, `export`, the re-seed and `load`, the region returned `phone` again.

**Cause.** After a re-seed or the hold, `load` does not copy layouts, but compares them. It compared only the active generations. The file's first line had the active definition too, from which `load` creates an index that it cannot copy.

**Fix.** The first line and the comparison both take the generation whose filter applies in the region (`ExportHeader.selectGeneration`). `load` exits with 1, and a rebuild to the first line's definition hides the field. The export of a fenced log node follows the same rule.

**Test.** `LogNodeExportTest.namesALostRebuildIfItsSourceFilterApplied`.

**The limit.** If the hold has ended, the regions return the field until that rebuild, as after any lost rebuild.
