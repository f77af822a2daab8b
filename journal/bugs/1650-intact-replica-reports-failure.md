# 1650. An intact replica reported a failure in order to be opened again

**Found by** `ClusterSimulationTest`, whose seed 879 drew the case at commit `f559e0bf`. The fix of [952](952-definition-change-blocks-restart-in-catch-up.md) caused it.

**How it showed.** After a power loss during a rebuild's cutover, a replica was `FAILED` without a disk fault. That raises `index_replica_failures_total`, on which the manual alerts, delays the reopening, and lets the read point pass the shard.

**Cause.** A replica that had skipped a commit used the failure path to open its files again. Its unit test switched off the check that forbids such a failure, and no fixed seed had drawn the case.

**Fix.** `Replica.Host.reopenReplica` closes it and reports `OPENING`. The simulation's check is unchanged.

**Test.** `RecoveryTest.opensALaterCommitOnceThePointHasItsDefinition`, which no longer allows the failure.
