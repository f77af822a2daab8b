# 239. An export omitted writes that another region with the same watermark held

**Found by** an independent model tester of the operator's tools.

**How it showed.** Home was killed under writes, and all regions showed one watermark. After an export from the first, the re-seed and the load, up to 25 confirmed writes were gone.

**Cause.** Since [186](186-export-omits-writes-after-last-tick.md) an export ends where the region's logs end, but the operator could rank regions only by their last tick.

**Fix.** `export` also asks the voting relays of the other regions, through the same gateway, and reads the end from the longest log that continues its own region's.

**Tests.** `IndexExportTest.exportsOnlyTheLastWriteOfEachIdThroughTheEndOfTheLog`; the script `operator_export_from_region_with_shorter_log`.

**Cost.** One request to each remote relay, in parallel; unreachable ones delay an export once, and are named. The ids beyond the read point are kept in memory, so a region that is far behind is still the wrong choice.

**Rejected.** Refusing when home knows a longer log does nothing while home is down, and leaves no way out if that other region cannot be searched.
