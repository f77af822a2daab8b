# 269. A log node that had never restarted led after a rollback, and did not suspect it

**Found by** a model fixer, from two leads in the list of bugs.

**How it showed.** One log node was paused. The other two saved more writes, and then rebooted on old disks, or one of them started with `--force-recovery`. The paused node had the longest
log, and led. Its first write got `_seq_no` 13, and a cut-off region met that as a `min_watermark` with 404. As in [208](208-region-follows-rolled-back-home.md), a deleted document could also reappear.

**Cause.** The jump of positions and the mark of the epoch both depended on what the leader's own process had been through since its start.

**Fix.** Both now follow from the log. Every such recovery continues the terms at the wall clock, so a leader marks its epoch if its term is over 1,000 above that of the last epoch, and a write from before
that skip no longer excludes a loss. This replaces the flag that the recovery kept in memory, and the rule of [254](254-unmarked-rollback.md). It thereby also covers the last node to recover, and a leader that
restarts between Raft's first entry and its epoch; neither race was reproduced.

**Tests.** `HomeRoleTest.suspectsARollbackOnALeaderThatHasNotRestartedWithTheMajority`; the script `homelog_lagging_node_leads_after_rollback`, also with `--forced` and `--relays`.

**Cost.** `--force-recovery` on a log node now counts as a reboot of most log nodes: positions jump, and a region with both a dead and an emptied relay waits until the first is started or replaced. The entry of 208
rejected that, before [251](251-home-reboot-blocks-region.md) limited the wait to such regions. A clock that is behind the last term skips none, so it now gives no mark; the fault model excludes it.

**Lead.** By reading, the mark is still lost if the next leader has started from a store that was flushed between the first entry of the skipped term and its epoch. Fixed by [290](290-flushed-store-loses-rollback-mark.md).
