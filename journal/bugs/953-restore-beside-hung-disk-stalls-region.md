# 953. Restoring an index beside a hung disk stalled every index for 10 s

**Found by** an independent model tester, on real processes.

**How it showed.** A deleted index was restored just after one index node's disk had hung. Other indexes lagged until that node counted as down.

**Cause.** The new replica there stayed `OPENING`, which counts as following the stream. `CandidateSelector` awaits such a shard of an index that the point lacks, and did so before its exemption for a restored index.

**Fix.** The exemption covers both cases, so `WaitPolicy` decides, and passes the shard for another index. The choice of a point affects no answer, so no model changed.

**Cost.** A restored index can answer 503 slightly earlier, instead of 404, as it already did throughout its backfill.

**Tests.** `CandidateSelectorTest.passesARestoredIndexWhoseReplicaKeepsOpening`. In `readpoint_restore_beside_hung_disk_stalls_region`, the lag fell from 10.5 to 0.4 s, in one run each.
