# 153. Each wait for a permit checksums whole replicas

**Found by** an independent model tester of the fixes of deadlines and memory.

**How it showed.** Concurrent large reads made index nodes verify every file of the replicas involved, unpaced, in 2 of 2 runs. No answer was wrong. 0.2.0 did not do this.

**Cause.** The fix of bug 53 makes a read leave its thread while it waits for a permit. `ShardSearchService` took that for a failure that may indicate corruption.

**Fix.** A wait for a permit starts no verification (`abf9d81c`).

**Tests.** The unit test of that commit, and the script `limits_permit_wait_scrubs_replicas`.

**Cost.** None. Before this fix the tester saw large pages take 2 to 3 times as long as on 0.2.0, on shared cores; that comparison was not repeated.
