# 166. `load` took the rows of another export for new writes, and left an alias behind

**Found by** an independent model tester of the operator's tools.

**How it showed.** An alias had moved from v1 to v2. After the load of v1's export, that of v2 failed, and the alias kept serving deleted listings.

**Cause.** The fix of bug 143 counted every record after the shared position.

**Fix.** The leader does not count the rows of an export as an index's last write. `load` sends the position before the first record that it finds, so the change
succeeds only if every record from there on is such a row.

At first only that leader knew which records were rows, so the second load still failed after an election. The catalog now holds the position after which an index has had only
such rows (`ChangePositions.writeSeqNoBound`). The leader stores it directly before the first row, and clears it directly before the next other write. It is therefore true in
every prefix of the log, also if the leader or `load` dies halfway.

**Tests.** `CatalogChangeResendTest.hidesNoWriteAboveIfMaxSeqNo` and `distinguishesExportRowsFromNewWritesAcrossLeaders`; the script `operator_load_refuses_moved_alias`, also with `--leader-change`.

**Cost.** The check reads all changed documents of the old index, not only the first. Two more catalog records for each loaded index. Neither was measured. Release 0.2.0 drops the
component, which makes `load` refuse as before.

**Considered in vain.** A checksum of v1's rows in v2's file differs as soon as one row is a no-op. Taking the alias off v1 first stops its readers. A receipt that `load`
stores at its end cannot tell a client's delete from an equal row. A flag on each record would change the Raft entry, and so end the rolling upgrade.
