# 501. An old home that was restored from before a move took writes for ever

**Found by** an independent model tester, on real processes. No release had it.

**How it showed.** As [500](500-spares-elect-second-leader.md), but with whole data directories. Both regions acknowledged writes, each lacked the other's, and both were green 15 s after the heal.
Without the cut, the nodes learned the topology from the other region's relays first, and became spares.

**Cause.** The restored nodes know nothing of the move. A log node ignores the topology of another history, and the leader sent nothing to spares.

**Options.**
- Prevent the election: impossible. To these nodes it is a power loss during a cut, after which a home-only log must take writes.
- Wait for the log nodes in `cluster.yaml`: that file may be older than the disk, and then lists nodes that were removed.
- Fence on contact: chosen.

**Fix.** A working leader sends each spare a `SpareFence` after every status round. A member of the same group leaves Raft and keeps its data if it has a leader, does not know the sender,
and its term differs from the sender's by a skip. No Spin model or simulation covers the message.

**Test.** `LogMembershipTest.fencesSparesWithLogsAndTopologiesFromBeforeTheMove`.

**Remaining.** Writes that the second home acknowledges before the contact are lost; the README lists that as an open bug. The fence is not stored, so it is repeated after a restart.
The nodes of a removed region get none.

**Second reading,** by an independent model that ran nothing. **The remaining loss is avoidable.** The restored nodes cannot tell this from a power loss during a cut, but it does not follow that they must take writes. They can wait in both cases,
which costs only time, and I9 asks for that. It differs from a rollback of every log disk: here the current history exists, and the nodes vote without having asked for it.

- A recovery with neither a witness nor an active majority should also need the topology from a majority of the voting relays of one other region, and adopt it before it votes. `LogRecovery.hasTopologyMajority` then stops the old group, as in 500.
  `--force-recovery` overrides the wait.
- One region suffices only if every region has stored a topology with the new log nodes before the first old one leaves. A move must wait for that, or for the region's removal.
  This is cheaper than the wait that [299](299-write-after-lost-disks-revives-document.md) rejects, which needs every region at each recovery.
- The cost: if most log nodes reboot while home reaches no other region, home takes no writes until a link heals. A kill without a reboot, or any partial cut, costs nothing.
- What would remain: disks whose topology names no other region, or whose answering region was removed or rolled back too. Such nodes have nobody current to ask.

Two smaller changes need no wait. Storing the fence would keep a fenced group from taking writes again after a restart during another cut. And the fenced nodes still hold the acknowledged writes, which the manual tells the operator to delete;
whether `export` and `load` can recover them is untested.
