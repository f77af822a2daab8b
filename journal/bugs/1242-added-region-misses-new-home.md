# 1242. After `restore --home`, `recover` awaited a region that could not find the new home

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A region was added after the backup, and home was restored in another region. `recover` read that region's logs, but said that it does not answer, and the hold stayed.

**Cause.** The restored topology lacks the region, so its nodes never learn the new log nodes, and never report. Since [894](894-recover-ignores-added-region.md), home awaits their reports.

**Fix.** An export names the relays whose logs it has read and covers. For a region that home's topology lacks, a majority of those stands for the report. Through that region's own gateway, the message says to use another.

**Wrong first attempt.** `models/write_hold.pml` refuted that rule alone: one index is loaded from a short export, another from a long one that covers the silent region, and the hold ends. A longer export now makes the earlier loads pending again, as a report does.

**Rejected.** Passing the new log nodes to nodes outside the topology. That gossip also fences the old home.

**Test.** `RegionEvidenceTest.takesTheLogsOfARegionThatTheBackupLacksForItsReport` and `awaitsALoadedIndexAgainAfterALongerExport`; `IndexExportTest.namesOnlyTheRelaysWhoseLogsItCovers`.

**Cost.** None.
