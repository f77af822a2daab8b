# 980. A second commit repeated a failed sync, and counted as durable

**Found by** an independent model tester of storage, on real processes.

**How it showed.** A progress commit's sync failed while the result commit waited. The region cut over to that commit, and answered 503 after a power loss.

**Cause.** Linux reports a failed write-back once, and the writer did not remember it.

**Fix.** After one failure, every later sync of that writer fails.

**Test.** `DiskErrorTest.commitsNothingAfterAFailedSync`.
