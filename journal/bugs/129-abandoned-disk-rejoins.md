# 129. After a second restore or a lost majority, one earlier disk loses saved writes

**Found by** an independent model tester of the operator's procedures.

**How it showed.** One backup was restored twice, and one node started on its disk from between the restores. It counted
as recovered while it skipped every entry. As leader, it continued the abandoned history, and 50 saved writes were gone.

**Cause.** Both histories had one group id and counted the same terms. Raft takes entries with one term and index for
equal.

**Fix.** A restore, the copy of another node's directory and `--force-recovery` now continue at a term equal to the wall
clock's milliseconds. The abandoned log then conflicts and loses every election, by Raft's own rules. A node that has
applied it stays out, keeps its data, and says so:

- `MemberGuard` excludes it if the leader has a later term at an index that it has applied.
- Its store may be unflushed, so that Raft repairs it, while its channel's log holds the abandoned records.
  `HomeChannel` compares the epochs, and excludes it too.

**Tests.** `LogRestartTest.excludesADiskOfTheHistoryThatTheOperatorHasAbandoned`, `HomeChannelTest` and
`operator_old_disk_after_recovery_loses_writes.py`.

**Cost.** `tidemark_raft_term` jumps to about 1.8e12. The order of two such procedures rests on the wall clock. 

**The first fix missed a rollback that nobody announces.** If all disks are rolled back and all machines reboot, no node knows that a
history was abandoned, so its terms repeated. A returning disk of that history left home without a leader, or could win.
No node needs to know: one that recovers with neither a witness nor an active majority now always raises its term floor to the wall clock. No leader
works then, so the jump deposes none. Ratis adopts the floor before the member is active.

`log_restart.pml` with `ROLLBACK` holds (6,280,769 states). It is violated without the rule, and by both simpler variants that were
considered: skipping only if no member at all is active, and keeping the floor out of the reported term.
`LogRestartTest.excludesANewerDiskAfterEveryDiskWasRolledBack` and `homelog_newer_disk_after_rollback_loses_writes.py` show it.
The term now also jumps after a reboot of a majority. A group without any entry does not skip, so that a new cluster does not depend on the clock.
The simulation has no Raft terms, so it cannot have this fault.

**Not built.** A random group id for each restore needs no clock. But each node is restored alone, so the operator would
have to pass the id to all of them.
