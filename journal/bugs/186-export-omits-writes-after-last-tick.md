# 186. `export` omitted the writes after the last tick

**Found by** an independent model tester of the operator's tools.

**How it showed.** Home was killed under writes. After the restore, the export and its load, 22 documents lacked confirmed writes that the relays had held.

**Cause.** `export` read by search. The read point moves only to a tick, and a dead home sends none.

**Fix.** `export` takes the region's position and epochs from the end of its longest relay log, and reads the records above the read point from the logs. Their
ids are left out of the searched rows, because a second row of one id would fail `if_max_seq_no`.

**Tests.** `IndexExportTest`; the script `operator_export_omits_writes_after_last_tick`.

**Cost.** The end of the log is read twice, and its ids are kept in memory. A dead relay delays an export by 5 s more.

**Gaps of this fix.** [239](239-export-from-region-with-shorter-log.md) and [249](249-export-misses-late-definition.md).
