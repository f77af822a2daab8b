# 1020. `--allow-missing-deletes` discarded writes that another region served

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** `recover` ran through a region that had been cut off for longer than the retention. The option, which an old backup needs anyway, also accepted the gap after that region's read point. A third region served those writes.

**Cause.** The export's end was that of the longest log, whatever its gaps, so it seemed to cover every region.

**Fix.** A gap after the read point fails the export if a region serves a later position of that history, whatever the options of `recover`; only `export --allow-missing-writes` accepts it. The message names that region. Any other such gap needs `--allow-missing-writes`.

**Test.** `IndexExportTest.namesTheRegionThatServesTheWritesOfAGap`.

**Cost.** One request after a gap.

**The limit.** An export by hand while home is down does not know the other regions' watermarks, and only prints the gap.
