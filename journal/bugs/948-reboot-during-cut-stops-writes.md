# 948. A home that loses power during a cut takes no writes (open)

**Found by** an independent model tester of consensus, on real processes, and by a reader of the project's records. Release 0.3.0 resumed.

**How it shows.** Most log nodes reboot while no other region answers. They elect no leader until a link heals, or until an operator starts them with `--force-recovery`. Nothing is lost.

**Cause.** The fix of [501](501-second-home-is-never-fenced.md): the disks could be older than a move of home.

**Why it stays.** Take the disks of the home region at any moment. In one future, the region loses power and is cut off. In another, log nodes are added elsewhere, home moves,
and the region is cut off and boots from those disks. Its nodes have the same files and get the same messages in both, so they act alike. If they take writes in the first, they are a second home in the second.
So one of the two bugs must remain, and this one loses no write.

| attempt | why it fails |
| --- | --- |
| Stop waiting after a timeout, if the stored topology has no spare and no log node elsewhere | Every disk from before the addition is such a disk. `models/second_home.pml` is violated (`POLL_TIMEOUT`). |
| Also require that of `cluster.yaml` | Existing nodes need no new file when nodes are added, and a machine's snapshot includes the old one. |
| Detect a rollback by the files' inodes or change times | A snapshot of a block device keeps both. |
| Let a move complete only long after the addition, and resume on disks that are younger than that | Every move would take longer than the longest outage to be covered, and safety would depend on wall clocks. |

The first two would trade a stall inside the fault model for a loss outside it, where most log nodes have old disks. They were not built.

**Test.** `homelog_reboot_during_cut_stops_writes` is expected to fail. Five scripts whose set-up this wait had stopped now have a third region.

**Second reading,** by an independent model; nothing was run. The argument holds if a move of home is always possible, and all local state can roll back.
One fix remains to try: an irreversible flag in the catalog that freezes the set of log nodes. A disk with that flag has no later move, so it may skip `RelayTopologyPoll`. Home could then move only by a restore. 
That proposal is safe: `models/second_home.pml` holds with `FROZEN`. It was not built, because it cannot be the default. A frozen cluster loses `cluster move-home`, the change to three log regions and every replacement of a log node under a new name,
including the unattended ones. A flag that can be cleared again is `POLL_TIMEOUT`: a disk from before the clearing has it. As an option it would give little beyond `--force-recovery`, which asserts the same for one start.

**A further case,** by the same reading. With two regions and no cut, two stopped relays in the other region also block a rebooted home. `readpoint_home_reboot_blocks_region` failed its set-up that way in 0.4.0, and now has a third region; with `--two-regions` it uses `--force-recovery`.
The answer of one relay cannot suffice, since a move waits for only two (`ONE_RELAY`). A move that waited for all three would be blocked by one dead relay, and would say nothing of a relay that it had replaced.

**Second reading** of the argument that no fix is possible, by an independent model. Holds.
