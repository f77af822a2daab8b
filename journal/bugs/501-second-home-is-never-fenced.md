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

**Remaining.** Writes that the second home acknowledges before the contact are lost; `docs/guarantees.md` lists that. The fence is not stored, so it is repeated after a restart.
The nodes of a removed region get none.
