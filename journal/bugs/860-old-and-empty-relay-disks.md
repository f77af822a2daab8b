# 860. Two old or empty relay disks could lower a region's watermark

**Found by** [an independent model tester](../final-promise-check.md), in a recorded history on real processes.

**How it showed.** One relay of home died, and the other two 6 s later. They returned with their own disk, an old copy and an empty disk. For 12 s the region answered at watermarks from 1022, after it had answered at 1181.
In a second cluster, which was cut off, a deleted document was visible again.

**Cause.** A point is stored on two of three relays, and both had lost it. A merge of all three registers gives a bound unless two are empty, and an old register looks like one that has missed points.
The fault model excludes two such disks at once. But `recovery.md` and `backup.md` said to start a lost region "with any disks", and the faults that are not survived named only two *old* disks.

**Fix.** A merge is a floor at once only if two of its registers are complete. Otherwise (`UnprovenMerge`):

| what the relay learns | its floor |
| --- | --- |
| An index node or a [running gateway](297-old-relay-disk-vouches-for-rollback.md#a-gateway-that-keeps-running) has served, or home's leader was last told, a later point than the merge | Home's position, however long that takes |
| The leader has had no report of the region in its term | Home's position, while home answers and [holds no writes](1341-restarted-region-refuses-reads-during-hold.md) |
| The leader's point is at most the merge, or home does not answer | Home's position for 15 s, then the merge |

Each report says whether its relay has recovered, so that a relay on an old disk cannot vouch for itself. Only the first evidence of each source counts: a later one may name a point that the two peers have published since.

**Cost.** After a power loss, a region answers once it has caught up, or after 15 s, instead of at once. If home's leader has changed meanwhile, a connected region answers 503 for its whole catch-up.
Each reply to a probe has one number per region. Restarts with markers cost nothing.

**Tests.** `models/unproven_merge.pml`; `RelayReplacementTest.waitsForTheCatchUpOfAConnectedRegionIfBothHoldersHaveLostThePoint`, `servesNothingInACutOffRegionIfAnIndexNodeKnowsThePointThatBothHoldersHaveLost`, its counterpart for a gateway, and
`resumesAtTheLastPointAfterAPowerLossWithOneEmptyDisk`; `readpoint_old_and_empty_relay_disks --connected`, also with `--both-old`, and `--running-gateway`, on real processes.

## Attempts that failed

| attempt | why not |
| --- | --- |
| Change only the manual | The relays detected nothing. |
| Wait for home without a limit if one register is empty | Seeds 36, 486, 644 and 1000000089 failed: a cut-off region must answer after a power loss with one damaged disk. Two old disks still passed. |
| Wait for home while it answers, if one register is empty | It missed two old disks. Applied to those too, every region would answer 503 for the hours of a backfill after an ordinary power loss. The leader's last report separates the two cases. |

## What remains: no node that the region reaches knows the point

In execution 1, relay A dies, the region is cut off at point S and loses power, and C's disk is destroyed or kept. In execution 2, B and C go on to serve a later point. Then the gateways restart, B and the index nodes return to their disks of S, and C's disk is
destroyed or returns to S too, while the region is cut off. All disks and messages of the region are equal afterwards. Execution 1 must be answered: the brief says that a region which is behind still answers, and I5 that it does so after a
power loss. So execution 2 is answered, at S. Any record of the later point is either in the region, and rolled back, or outside, and unreachable.

A connected region has the same two executions if the disks are copies from after its last report, and the catch-up takes more than 15 s. That case could be closed, at the cost in the third row above.

`RelayReplacementTest.decreasesInACutOffRegionIfBothHoldersHaveLostThePoint`, `NO_LIMIT` in the model, and the script without options are the expected failures.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for a cut-off region whose processes have all restarted. It proposed the gateway as a witness, which is now built. Still not built is waiting for home whenever home answers, which was rejected for availability only: `resumesAtTheLastPointAfterAPowerLossWithOneEmptyDisk` demands the opposite, for the brief's region that is behind.

**Second reading,** by an independent model. The argument holds for a cut-off region whose processes have all restarted. For a connected one, waiting for home is left to try, at a cost in availability.
