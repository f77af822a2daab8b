# 1020. `--allow-missing-deletes` discarded writes that another region served

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** `recover` ran through a region that had been cut off for longer than the retention. The option, which an old backup needs anyway, also accepted the gap after that region's read point. A third region served those writes.

**Cause.** The export's end was that of the longest log, whatever its gaps, so it seemed to cover every region.

**Fix.** A gap after the read point fails the export if a region serves a later position of that history, whatever the options of `recover`; only `export --allow-missing-writes` accepts it. The message names that region. Any other such gap needs `--allow-missing-writes`.

**Test.** `IndexExportTest.namesTheRegionThatServesTheWritesOfAGap`.

**Cost.** One request after a gap.

**The remainder, fixed later.** An export by hand while home is down does not know the other regions' watermarks, and its load then ended the hold. The file now has the read point before its gap. Home counts each region that serves a later position as refuted, so `load` names it before the first row, unless it has `--allow-missing-writes` too. Such a load also awaits every region's report, because a later one would not make its index pending again. `RegionEvidenceTest.refusesAnExportWithAGapThatARegionServes` and `IndexExportTest.recordsAnAcceptedGapForTheLoad` show it.
