# 188. A read's timeout omits its wait for a gateway worker

**Found by:** an independent model tester of the clients, beside bug 163.

**How it showed:** Of ten `_mget` requests with a slow `_source` filter, seven had no response within 40 s, although `search.timeout` is 30 s.

**Cause:** The timeout started on the worker, and only running code checked it. Bulks waited in the same queue.

**Fix:** The timeout starts with the read point. A step that is still queued at the deadline runs on a virtual thread, where it meets the
ordinary check, so that errors and the release of points take their usual paths. Reads have their own workers.

**Tests:** `SearchBudgetsTest.answersAtTheTimeoutWhileNoWorkerIsFree`; the script `stress_lookups_outlast_timeout`, which alone covers the bulk.

**Cost:** One timer for each step on a worker, and twice the worker threads; not measured. Slow lookups still make searches with aggregations
time out. A later page of a scroll waits for a worker up to `search.timeout`, whatever its own `timeout`.

**Rejected:** Starting the timeout earlier, alone: a search with `timeout: 1s` would still wait 30 s for its 504.
