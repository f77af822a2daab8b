# 1224. `load` dropped a row that followed a null row of the same id and version

**Found by** an independent model tester of clients, on real processes.

**How it showed.** A file had a delete and a relisting with equal versions. The relisting was counted as outdated, with exit code 0. Without versions it was rejected.

**Cause.** Home refuses an equal version on a tombstone, because the write may be a retry.

**Fix.** `DeferredDeletes` holds the null rows back until the end of the file, and drops one that a later row of its version replaces. The version rules are unchanged.

**Rejected.** Repeating the row as a create. It would store no external version, and count as a write of the API.

**Cost.** Memory for up to 500,000 null rows. Beyond that limit, which the manual states, the oldest is sent and wins. A load that ends early has sent fewer deletes.

**Test.** `SourceConverterTest.omitsANullRowThatALaterRowOfItsVersionReplaces`.
