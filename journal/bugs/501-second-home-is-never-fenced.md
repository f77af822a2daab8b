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

**Three further cases.**

| case | fix | test |
| --- | --- | --- |
| Disks of 0.4.0 have no `node.regions`, so every configured region counted as known. | Such a disk knows only the regions of its stored topology. | `TopologyGossipTest.pollsAConfiguredRegionThatADiskOfThePreviousReleaseLacks` |
| The first region to answer was removed or rolled back, although a current one was reachable. | The poll awaits every stored and unknown configured region for 5 s, and only then accepts one. | `pollsEveryRegionUntilTheTimeout` |
| After a move there and back, the old disks list the leader as a spare, so they ignored its fence. | The fence carries the leader's history, and the group whose history has left it by a rollback yields. | `SpareFenceTest` |

In the third case both groups send fences, so the order must be antisymmetric and must not change. Terms change; the first differing epoch does not (`LostHistories.isRollbackOf`). None of the three has run on real processes.
The cost: a reboot with a lost region takes 5 s longer. A single region that has removed a region with log nodes under 0.4.0 waits at each reboot until that region is deleted from `cluster.yaml`.

**Still open.** Nodes that reach nobody current: neither their disks nor their `cluster.yaml` name another region, or every region that answers was rolled back too, or removed without hearing of it. That takes one such region in a cluster of up to three, and two in a larger one.

In execution 1, a single region loses power and reboots. In execution 2 it grows, home moves, and the old machines boot from their snapshots of execution 1, which include `cluster.yaml`, while no other node reaches them. They have the same files and
messages. Execution 1 must resume unattended, so execution 2 takes writes. For the second case, let both executions have a region R that is current in 1 and stale in 2, and another that is cut off: waiting for it lets one lost region stop writes.
The fence stops the second home on contact, and keeps its writes for an export. `TopologyGossipTest.pollsNobodyIfTheDiskAndTheConfigurationPredateTheSecondRegion` and `STALE_REGION` in the model are the expected failures.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for disks that name no other region, and for at most two other regions. With three or more, as in the brief, the poll can require two regions. That survives one stale region and one lost one.

**That fix.** If the stored topology has three or more other regions, two must answer after the 5 s. Tests: `STALE_REGION REQUIRED_REGION_COUNT=2` in the model, and `TopologyGossipTest.pollsTwoOfThreeRegionsAfterTheTimeout`.
The poll now also asks each region through those that have answered (`pollsARegionThroughAnotherIfTheDirectLinkIsCut`). So cut links alone do not delay it, and a stale region can lead it to a current one.
It widens [948](948-reboot-during-cut-stops-writes.md): a home that reboots now also waits if it reaches exactly one of three or more regions, by any route. That takes the loss of at least two regions beside the reboot, and loses no write.
Requiring all but one would survive more stale regions, but in five regions two lost ones would then stop writes. Regions that only `cluster.yaml` names do not count towards the three, since one that has yet to start and one that is lost would stop writes.

**A later reading** by an independent model. The argument holds for a single region and for a rolled-back one, but not for a removed region that is running and has heard of its removal. That region ignores the later topology, which lacks it, and answers the poll with its stale one.

**That fix.** A node stores the newest snapshot of its history that lacks it (`node.observations`), and adds it to its answer. The poll counts only the voting relays of the newest topology in any answer, so it decides as a disk with that topology would.
That covers replaced relays too. A current disk lists none of them, and pays nothing. A snapshot with a write hold is not stored, because its restore may be abandoned, and would then block the intact home's reboot.

Two simpler designs fail. Answering with that snapshot does not suffice if the region was stopped before the move (`COUNTS_REMOVED` in the model). Not answering blocks a single region that loses power just after it has removed its only other one.
Tests: `REMOVED_REGION` in the model; `TopologyGossipTest.pollsAnotherRegionThanOneThatHasHeardOfItsRemoval` and `endsThePollIfTheOnlyOtherRegionWasRemoved`.
On real processes, the old home elected a leader without the fix, and none with it. In that run the removed region had later records than the old disks, so that leader began a write hold, and no write was lost.

A region that has not heard of its removal, or runs 0.4.0, still counts. So does one that has heard only of a topology in which home was the single region.

The threshold counts the regions of the old disk. So one stale region still suffices if the disks are from before the cluster grew to four regions. And `REQUIRED_REGION_COUNT=2` holds in the model by construction: the evidence for that fix is `pollsTwoOfThreeRegionsAfterTheTimeout`.

**A reading of that change,** by an independent model tester, upheld the argument for nodes that reach nobody current. On real processes, with a removed region running, disks from before the move elected no leader. It also found that a removal snapshot with a single region ended the poll at once, without the 5 s in which a current region could answer.

**That fix.** During those 5 s the poll also awaits each region of the stored topology, which may have been added again. The old behaviour is `COUNTS_REMOVED` in the model, which is violated.
`TopologyGossipTest.awaitsTheOtherStoredRegionsAfterARemovalSnapshotWithASingleRegion` fails without the fix. A current disk pays nothing, and one that lists a stopped region or relay which has since been removed waits 5 s. It has not run on real processes.
No further fix is known for nodes that reach nobody current.
