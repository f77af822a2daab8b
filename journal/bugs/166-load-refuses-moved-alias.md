# 166. `load` took the rows of another export for new writes, and left an alias behind

**Found by** an independent model tester of the operator's tools.

**How it showed.** An alias had moved from v1 to v2. After the load of v1's export, that of v2 failed, and the alias kept serving deleted listings.

**Cause.** The fix of bug 143 counted every record after the shared position.

**Fix.** The leader does not count the rows of an export as an index's last write. `load` sends the position before the first record that it finds, so the change
succeeds only if every record from there on is such a row.

**Tests.** `CatalogChangeResendTest.hidesNoWriteAboveIfMaxSeqNo`; the script `operator_load_refuses_moved_alias`.

**Cost.** The check reads all changed documents of the old index, not only the first. Not measured.

**What remains.** After a change of leader between the two loads, the second still fails, and names that cause. The operator must then move the alias.

**Considered in vain.** A checksum of v1's rows in v2's file differs as soon as one row is a no-op. Taking the alias off v1 first stops its readers.

The variant `--leader-change` shows that, and is expected to fail.
