# 979. One transient read error deleted the only intact commit

**Found by** an independent model tester of storage, on real processes.

**How it showed.** In a cut-off region, one mapped read failed at a restart. The commit was deleted, and the index answered 503 until the heal.

**Cause.** `loadCommit` took an `InternalError` for corruption.

**Fix.** A read error fails the opening, which is repeated. At the fifth in a row, after 7.5 s, the replica continues without that commit. Its files stay until an exact commit replaces them, unless the disk lacks the space for both, and each later opening tries them again.

**Cost.** A bad sector is healed 7.5 s later.

**Test.** `DiskErrorTest.keepsACommitThroughReadErrors`.
