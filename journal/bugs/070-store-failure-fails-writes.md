# 70. Writes fail when the leader's store does

**Found by:** an independent model tester of log faults.

**How it showed:** When the store could not flush, up to 16 writes got 503 at once, although another node led a second later.

**Cause:** The failed lookup became the item's result, and was committed before the term ended. Only failed calls are resent.

**Fix:** Such a request leaves the queue for 100 ms at a time, until the term ends and fails its call.

**Tests:** `WriteResendTest.theNextLeaderSavesAWriteThatMetAFailedStore`; the script `logfaults_store_failure_fails_writes`:
none of 12,420 writes failed.

**Cost:** None known.
