# 952. After a restart in a catch-up, an index whose definition had changed got 503 until it ended

**Found by** an independent model tester, on real processes.

**How it showed.** An index got a new field during a long cut. It finished its backfill while another index held the read point, and was then rebuilt or deleted. After a restart, its replicas failed again and again with "needs the catalog at seqNo 33".

**Cause.** A node has only the point's catalog and the latest one. Neither had the layout of the backfill's commit, and failing to open it closed the whole replica, although its commit at the point was intact.

**Fix.** If the latest catalog lacks the generation, a replica skips the commits whose definition it lacks, and serves the point from the others. It starts no copy or backfill, whose result would need that definition too. The files
stay, and the replica is opened again if the point's catalog brings a later definition.

**Rejected.** Storing the layout in each commit, which needs a new format and up to 4 MiB a commit. Deleting the later commits, which the point can still reach through another replica.

**Cost.** That replica does not hold the ticks between the gap and the end of its generation, so the point may have to skip them.

**Tests.** `RecoveryTest.servesTheOldPointAfterARestartWithoutTheDefinitionOfALaterCommit` and `opensALaterCommitOnceThePointHasItsDefinition`; the script `readpoint_definition_change_blocks_restart_in_catch_up`.
