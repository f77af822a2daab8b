# 465. An outdated export ended the write hold, and the re-seed discarded later writes

**Found by** an independent model tester, on real processes, in the fix of [350](350-reseed-before-load-revives-deleted-document.md). Another showed what the first fix had left.

**How it showed.** An export was taken, home saved further writes, and was then restored. Or the region with the last writes was down during the export and the load. `load` exited with 0 and began the re-seed, which discarded the only copies.

**Cause.** Only the start of an export was checked. The first fix compared its end with the regions' watermarks, in `load`. That missed a region without a report, and records beyond every watermark.

**Fix.** [The hold ends only on evidence](../write-hold.md#the-end-of-the-hold). Home compares the end of each relay's log with the export, and awaits every region. An index whose export ends before a later report is pending again. `--allow-missing-writes` accepts the loss.

**Test.** `RegionEvidenceTest.refusesAnOutdatedExportUnlessTheOperatorAcceptsTheLoss` and `awaitsALoadedIndexAgainAfterAReportBeyondItsExport`; `ExportTargetTest.refusesAnExportThatEndsBeforeTheWatermarkOfALostHistory`; `models/write_hold.pml`.

**Cost.** The last `load` fails after 30 s while a region other than the former home is unreachable. `WriteHold` has a new component.

**A wrong decision.** The first fix rejected a check at home, because the outdated rows would then win over those of the right export. That was a bug of its own, [895](895-newer-export-loses-during-hold.md).
