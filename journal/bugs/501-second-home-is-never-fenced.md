# 501. An old home that was restored from before a move took writes

**Found by** an independent model tester, on real processes. No release had it.

**How it showed.** As [500](500-spares-elect-second-leader.md), but with whole data directories. Both regions acknowledged writes, each lacked the other's, and both were green 15 s after the heal.
Without the cut, the nodes learned the topology from the other region's relays first, and became spares.

**Cause.** The restored nodes know nothing of the move, and voted without having asked anyone who does.

**Fix.**
- A recovery with neither a witness nor an active majority first gets the topology from a majority of one other region's voting relays (`RelayTopologyPoll`). The rule of 500 then applies to that topology, even if it no longer has the node.
  An empty relay counts only if all three answer. The first start after a restore, and `--force-recovery`, ask nobody.
- Before each old node becomes a spare, a majority of the voting relays of every region but the old home has stored the current log nodes.
- A working leader sends each spare a `SpareFence`. A member of a second group stores it, leaves Raft, and keeps its data for [an export](../restore-in-another-region.md).

**Wrong guesses.** That the election cannot be prevented, because to these nodes it is a power loss during a cut. The first fix therefore only fenced, and lost the writes before the contact. A second reader noted that the nodes can wait in both cases.
And that only the first old node must wait for the regions: five old nodes are a majority of the eight in that topology (`FIRST_STEP_WAITS`).

**Rejected.** Waiting for the log nodes in `cluster.yaml`: that file may be older than the disk. Asking every region at each recovery: one lost region would then stop writes.

**Tests.** `models/second_home.pml`; `LogMembershipTest.electsNoLeaderAmongRestoredSparesWhateverTheyReachOfAnotherRegion` and `fencesSparesWithLogsAndTopologiesFromBeforeTheMove`; `homelog_old_home_restored_after_move` on real processes.
The simulation runs the move's wait. It has one committed history in place of Raft, so it cannot express the fault.

**Cost.** If most log nodes reboot while home reaches no other region, home takes no writes until a link heals. A move waits for a region that is cut off. A single region, a kill without a reboot, and a partial cut cost nothing.

**Disks that name no other region.** A later tester grew one region to two, moved home, and rebooted the old home, cut off, on disks from before the growth. It confirmed a write that the new home never got.
Such a node now asks each region that has log nodes in its `cluster.yaml` and that its disk has never known. The file `node.regions` records the known ones, because a removed region that is still in `cluster.yaml` would otherwise stop every reboot.
The cost: a single region that reboots with such a `cluster.yaml` waits for the new region, even before `cluster add-region`.
Tests: `SINGLE_REGION` in the model; `TopologyGossipTest.pollsAConfiguredRegionThatIsNewerThanTheDisk` and `pollsNoConfiguredRegionThatWasRemoved`; `homelog_single_region_disks_elect_second_home` on real processes.

**Still open.** Nodes that have nobody current to ask: neither their disks nor their `cluster.yaml` name another region, the disks are from 0.4.0 and name none, or the region that answers was removed or rolled back too.
The first cannot be told from a power loss of a single region; compare [948](948-reboot-during-cut-stops-writes.md). The fence stops them on contact, unless their topology has the leader's node, as after a move there and back.
