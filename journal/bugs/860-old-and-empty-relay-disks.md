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
| Home answers or [its records arrive](1840-slow-link-counts-as-cut.md), and it [holds no writes](1341-restarted-region-refuses-reads-during-hold.md) and [has not removed the region](1841-removed-region-never-answers-after-power-loss.md) | Home's position |
| Neither for 15 s, or the relay was started with `--force-recovery` on a disk that is not empty | The merge |

Each report says whether its relay has recovered, so that a relay on an old disk cannot vouch for itself. Only the first evidence of each source counts: a later one may name a point that the two peers have published since.

**Cost.** After a power loss, a connected region answers 503 for its whole catch-up, which takes hours if it needs a backfill, and a cut-off one for 15 s. That sets aside the brief's stale answers from a region that is
behind, because no wrong answer comes first. An operator who knows that the disks are current gets them with `--force-recovery`.
Each reply to a probe has one number per region. Restarts with markers cost nothing.

**Tests.** `models/unproven_merge.pml`; `RelayReplacementTest.waitsForTheCatchUpOfAConnectedRegionIfBothHoldersHaveLostThePoint`, `servesNothingInACutOffRegionIfAnIndexNodeKnowsThePointThatBothHoldersHaveLost`, its counterpart for a gateway, and
`resumesAtTheLastPointAfterAPowerLossWithOneEmptyDisk`; `readpoint_old_and_empty_relay_disks --connected`, also with `--both-old` or `--unreported`, and `--running-gateway`, on real processes.
On shared cores the setup of `--unreported` failed twice. In the run whose logs were kept, home's leader had changed, and a lone relay enters no new epoch.

## Attempts that failed

| attempt | why not |
| --- | --- |
| Change only the manual | The relays detected nothing. |
| Wait for home without a limit if one register is empty | Seeds 36, 486, 644 and 1000000089 failed: a cut-off region must answer after a power loss with one damaged disk. Two old disks still passed. |
| Wait for home while it answers, if one register is empty | It missed two old disks. Applied to those too, every region would answer 503 for the hours of a backfill after an ordinary power loss. The first fix avoided that cost with the next row. |
| Take the merge after 15 s if the leader's last report is at most the merge | A region can publish a point that it never reports, for example during a cut. With `--connected --unreported`, the script showed the deleted document again. |

Three cheaper rules for a connected region were rejected by reading.

| rule | why not |
| --- | --- |
| Wait only if the merge exceeds the last report | The copies can be from exactly the reported point, as in that script. And under writes the merge nearly always exceeds it, so little is saved. |
| Take home's position some seconds after the last report as the floor | It is a bound only if a region stops its point whenever no leader confirms a report. A region could then not catch up from another while home is lost. After a gap it needs the backfill anyway. |
| Publish a point only after home has stored it | It adds a round trip to the lag, and stops a cut-off region. |

## What remains: no node that the region reaches knows the point

In execution 1, relay A dies, the region is cut off at point S and loses power, and C's disk is destroyed or kept. In execution 2, B and C go on to serve a later point. Then the gateways restart, B and the index nodes return to their disks of S, and C's disk is
destroyed or returns to S too, while the region is cut off. All disks and messages of the region are equal afterwards. Execution 1 must be answered: the brief says that a region which is behind still answers, and I5 that it does so after a
power loss. So execution 2 is answered, at S. Any record of the later point is either in the region, and rolled back, or outside, and unreachable.

The same holds while home has no leader, has another history, or has no report of the later point and holds writes or has removed the region. The region cannot reach home's position then, and must still answer.

`RelayReplacementTest.decreasesInACutOffRegionIfBothHoldersHaveLostThePoint`, `NO_LIMIT` in the model, and the script without options are the expected failures.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for a cut-off region whose processes have all restarted. It proposed the gateway as a witness, which is now built. It also proposed waiting for home whenever home answers, which is now built too.
