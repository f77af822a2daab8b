# 279. `export` skipped a gap in the longest log

**Found by** a model fixer, from a lead about [239](239-export-from-region-with-shorter-log.md).

**How it showed.** An export from a region that was behind had a deleted listing as a document, although a third region's relays held the delete. It warned, and exited with 0.

**Cause.** Only a remote log that was longer than those before it became a source, and a gap beyond the read point was no error.

**Fix.** Every relay that answers is a source; each page is still checked against the history. A remaining gap fails the export, like one before the read point.

**Tests.** `IndexExportTest.fillsAGapInTheLongestLogFromAShorterRemoteLog` and `failsIfEveryLogHasAGapAfterTheReadPoint`; the script `operator_export_skips_gap_in_longest_log`.

**Cost.** One request to each remote relay at a gap. Not measured.
