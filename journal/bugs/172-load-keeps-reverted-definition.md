# 172. With an older backup, `load` omitted lost changes of aliases and settings

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a lost majority, home had a change but not its reversal. Backup and region agreed, so `load` changed nothing, and exited with 0.

**Cause.** The base of the three-way merge was the backup's definition, not that at the last shared position.

**Fix.** Unless the backup is exactly at that position, `export` reads the catalog there from a relay's log. The file names the position of its base. If home shares
another one, `load` reports every difference and exits with 1.

**Tests.** `SegmentLogTest.readsTheCatalogOfAnEarlierPositionWithinRetention`; the script `operator_load_keeps_reverted_definition`.

**Cost.** A relay reads up to one segment for each export. One new request.
