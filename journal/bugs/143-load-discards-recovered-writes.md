# 143. Loading an export hid writes that the restored home had confirmed

**Found by** an independent model tester of the fixes of `export` and `load`, before their release.

**How it showed.** `load` moved an alias away from an index that had new writes, and replaced a recreated index that had a new
delete. It exited with 0.

**Cause.** The fix of bug 22 checked no index before it took an alias, and checked a predecessor by a search, which sees no
tombstones. The second gap was known, and wrongly taken for too rare to matter.

**Fix.** `GET /_history/changes` scans home's store for a write or a tombstone after the shared position. `load` fails on one
before it deletes an index, and before and after it moves an alias. The export of the alias's old index leaves that alias alone,
or it would bypass the check.

**Tests.** `BackupIT`; the script `operator_load_discards_recovered_writes`.

**Cost.** Each check reads every key of that index on the leader. Not measured.

**The first fix was not atomic.** A write between the check and the deletion was lost, and one before the move of an alias was only
reported. Both changes now carry `if_max_seq_no` with the position of the check. The leader keeps the last write of each index in its
term, and tests it in the step that proposes the catalog. A new leader knows only where its term began, so it refuses, and `load` checks again.
`CatalogChangeResendTest.hidesNoWriteAboveIfMaxSeqNo` and `operator_load_races_with_writer` show it. It costs one map update for each
write (not measured), and one component in a message that 0.2.0 does not have.

**Considered in vain.** Storing each index's last write would make the scan unnecessary, but changes the store's format, and older backups lack it.
