# 88. A rebuild that does not fit the disk repeats for ever

**Found by:** a model reader of the project's own fault records.

**How it showed:** On a volume of 100 MB with a shard of 60 MB, a node deleted and restored its new replica 78 times, and the state stayed `building`.

**Cause:** Deleting the replica ended the disk pressure, which was the only condition for restoring it. A paused backfill had no timeout, and kept its
peers from taking over. Nothing told home. A merge waited for space also if no running merge could free any, and enough such merges stall a shard's flushes.

**Fix:** A node restores an evicted replica once, and then abandons it until more space is free (`Eviction`). It also abandons a backfill that has been paused for
five minutes. It reports that, so a peer takes over, and the leader fails the rebuild once no node of a shard has space. If another region has switched, the
status names the cause, and the region continues when it has space. A paused copy deletes its earlier prefetched commit. A merge that cannot fit is aborted, and
the policy selects smaller ones.

**Tests:** `RebuildRecoveryTest`, `RebuildTest`, `DiskBudgetTest`, `WriterConfigsTest`; the script `rebuild_loops_on_small_disk`, also with `--copy` and `--switched`.
The merge was not shown on real processes.

**Cost:** A rebuild that more space would have saved after five minutes must be started again. A region can switch with fewer replicas than the layout has, as it
can beside a failed one. A leader of 0.2.0 fails the rebuild at the first abandoned replica.

**Rejected or tried in vain:** A timeout of one minute for a paused backfill: on a busy machine it failed the rebuild in the script of bug 124, and it leaves an operator no
time. A new component for the report: `ReplicaStatus` is an array on the wire, so the existing error text carries it.
