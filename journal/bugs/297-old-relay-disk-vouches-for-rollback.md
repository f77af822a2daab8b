# 297. A relay on an old disk vouched for a rolled-back home

**Found by** a model fixer, as the limit of [208](208-region-follows-rolled-back-home.md) and [251](251-home-reboot-blocks-region.md).

**How it showed.** Home rebooted on old disks. Relay A was behind those disks, B had an old disk, and C was down. A and B followed home, although B and C had served later writes.

**Cause.** The fix of 251 trusted every disk that was not empty, because this run equals a power loss with one dead relay. It does, but no promise demands reads there: a node that may have an old disk must catch up before it answers.

**Fix.** One rule for a bootstrap, a restore and a possible rollback (`EpochGuard`). The first relay to pass one needs the status of every active peer, or a read point that its log contains, from an exchange that began after it saw the epoch.
The guard starts that exchange itself. Before, it needed an answer from home, which a region without a direct link gets only through the parent that it was refusing.
[329](329-floor-from-another-history.md) and [331](331-lost-point-published-after-entry.md) close two further paths to the same answer.

**Tests.** `RestoredHomeTest`, `models/lost_history.pml`. The test and the two scripts of 251 demanded the unsafe answer. They now demand the wait, and service after it.

**Cost.** If most log nodes reboot, one relay is dead and another has lost its witness, that region answers 503 until the dead relay starts, even empty, or is drained, or the other starts with `--force-recovery`. The log nodes have the same limit.
With all three relays up, or two that kept running, nothing waits.

**Rejected.** Trusting an expired witness: the relay may have run on another machine meanwhile. Asking the index nodes: they store their served position up to a second late, and often share the relay's disk.

## An index node that starts late

With two empty relays, only the index nodes know what the region has served. The relays waited for their reports only for the liveness timeout. One emptied index node was then enough to serve the new history, and the node that knew better
reported the mismatch afterwards.

**Fix.** A relay that has not voted proposes no first point after a bootstrap, restore or possible rollback before every active index node has reported (`ReadPointService.awaitsServedPositions`). A drain ends the wait, and the relay logs the names.
[860](860-old-and-empty-relay-disks.md) and the late hold of [299](299-write-after-lost-disks-revives-document.md) add the other witnesses: an index node beside old relay disks, and any other region that has the lost writes.

**Cost.** A new or emptied region serves once all its index nodes have started, or the dead ones are drained.

**Rejected.** The same wait for relays that have voted. A power loss of home and of a region, with one dead index node, would then need an operator.

**Test.** `ServedHistoryTest.emptyRelaysPassARollbackOnlyOnceEveryIndexNodeHasReportedOrIsDrained`. Its first version passed without the fix, because the last report of a killed index node reached the new relays. No script.

## What remains: both copies of the point are lost

If C is then started empty or drained, while B's disk is old, two of three relays have lost their disks, which is outside the fault model. The same holds if the lost history had replaced C, and its successor is down.

In execution 1, everything loses power at position S, and C's disk is destroyed. In execution 2, B and C serve a later delete; then home, B and the index nodes return to their disks of S, and C's disk is destroyed. All disks and
messages that exist afterwards are equal. Execution 1 has one lost disk, which must be survived, so the region answers at S in both.

Likewise, a region whose every disk is empty equals a new one. `ServedHistoryTest.followsAnotherHistoryWithoutAReseedOnceEveryDiskIsLost` is the expected failure. A gateway that kept running could know the lost point, but it keeps no
history, and refusing on its memory would stop it for good beside a cluster that was emptied on purpose.

**Second reading** of the argument that no fix is possible, by an independent model. Holds if every gateway has restarted. Otherwise a fix is left: a gateway refuses a history that lacks its last point (`ExchangeClient.lastPoint` and its epoch) until a re-seed supersedes it. So the refusal is not "for good"; a restart ends it too.
