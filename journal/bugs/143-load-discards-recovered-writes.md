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

**What remains.** The check and the deletion of a predecessor are not atomic, so a writer whose first write to it falls between
them loses that write. The procedure forbids writers there.
