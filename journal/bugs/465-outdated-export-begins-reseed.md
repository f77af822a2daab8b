# 465. An outdated export ended the write hold, and the re-seed discarded later writes

**Found by** an independent model tester, on real processes, in the fix of [350](350-reseed-before-load-revives-deleted-document.md).

**How it showed.**

1. Back up, and write. Stop home, export the index, and start home again with its disks.
2. Save a write and a delete. Restore the backup.
3. Run `reseed`, and load the file of step 1. A new `export` to that name fails, because the file exists.

`load` exited with 0 and began the re-seed. The only copies of the write were discarded, and the deleted listing returned. With a new export, nothing was lost.
By reading, an export from a region that is behind an unreachable one does the same.

**Cause.** Only the start of an export was checked. Nothing compared its end with the watermarks that the regions report.

**Fix.** Before its first change, `load` fails if a region with another history has a watermark beyond the export. `--allow-missing-writes` accepts that loss.

**Rejected.** A check when home records the load: the outdated rows are then saved, and win over those of the right export.

**Test.** `ExportTargetTest.refusesAnExportThatEndsBeforeTheWatermarkOfALostHistory`.

**Cost.** One more request for each load of an export.

**What remains.** The check misses a region that has not reported to the current leader, and records beyond every watermark.
