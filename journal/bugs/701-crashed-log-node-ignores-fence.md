# 701. After a crash, an old log node ignored the fence of a restored home

**Found by** reading, after one run in which only one of three old log nodes had logged `is fenced` ([650](650-recover-skips-region-with-log-node.md)). No release had it.

**Cause.** A node accepted a fence only if the leader's `knownLossSeqNo` exceeded that of its own catalog, and without a catalog it accepted none. The store has no write-ahead log, so a crash before its first flush leaves it without one.
A backup flushes the store of one node. In a second run without the fix, exactly that node was fenced. The other two were a majority: cut off again, they could have elected a leader and saved writes.

The model found a second defect. A write hold raises `knownLossSeqNo` to the clock, so an old home that began one after the restore was never fenced. If it came from an earlier restore, it could fence the new home.

**Fix.**
- A restored group fences a group that was never restored, without any comparison.
- Two restored groups compare `History.resumeSeqNo`, which only a group's first leader sets. Each node flushes its store when it applies that catalog.

**Tests.** `models/restore_fence.pml`, whose flags `RANK_ALWAYS` and `HOLD_RAISES` are the old rule; `LogMembershipTest.fencesAnOriginalNodeWithoutACatalogAndKeepsTheFenceAfterACrash` and
`fencesARestoredNodeOnlyForARestoreAfterItsOwn`; `operator_restore_in_another_region --crash` on real processes, which failed once without the fix and passed once with it.

**A late clock.** A tester restored one backup in two regions during a cut, the second time with clocks 10 minutes behind. The abandoned home then fenced the newer one (`operator_late_clock_fences_newer_home`).
The first leader of a restore now continues above every restore that its node has seen, on its disk or by gossip (`CLOCK_RANK` in the model; `HomeRoleTest.restoresABackupOnAMajorityAndCopiesItToAnEmptyNode`).

**Still open.** In that script, no node of the second restore has heard of the first. The two groups then have the same states as if the clocks were right and the order reversed, so no rule can tell which is newer without a number from the operator.
One home remains, and the fenced one keeps its writes for an export.

In full: let restore X run at true time 0 with a right clock, and Y at time 5 with a clock 10 behind. Or let Y run at time -5 with a right clock, and X at 0. No message passes between them before both lead. Every node has the same files, clock readings and
messages in both, and the newer home differs.

| further attempt | why not |
| --- | --- |
| Prefer the group that has saved a write | Either can save one at any moment, so two gossip messages can disagree, and both groups are fenced. The abandoned one can have writers too. |
| Record each restore in the backup's directory | Each region restores from its own copy, which may be read-only. |
| Refuse a clock that is behind the backup's | It detects only an error above the backup's age, and does not order the two. |
| Fence neither, and ask the operator | Two homes would then take writes after their contact. |
| A restore number as an option | The operator who knows of both restores can already stop the abandoned group. |

**Limits.** Old log nodes that are emptied and bootstrapped again are fenced too, although their group is the newer one.

**Second reading** of the argument that no fix is possible, by an independent model. Holds for two restores without a hold, as in the script. Left to try for the default: a group that is still in its hold has saved no client's write, and yields to one that has ended its own. It must commit that in its log, so that the decision cannot change.

That was not built. The two groups have the same states when the one in its hold is the newer: a home that was itself restored is cut off, and is replaced. The new restore would then yield, and the cut-off home would keep taking writes after the contact, which [904](904-fence-takes-only-direct-link.md) forbids.
Instead, the gossip now carries the highest restore that any node has heard of, so one running node that knows of the first restore suffices, whatever its catalog.

**A later reading** by an independent model. The argument holds. So does the rejection of a group that yields during its hold, but only because the other group can end its own hold without the first one's region (`--allow-missing-writes`, `--skip-exports`).

The fix of [1243](1243-abandoned-restore-fences-old-home.md) lost some protection: a region no longer stores a held restore, and `highestResumeSeqNo` was only in memory. A restart of the surviving nodes therefore forgot an abandoned restore.
Each node now stores that number in `node.observations`, within a second (`TopologyGossipTest.keepsTheRankOfAnAbandonedRestoreThroughARestart`). That has not run on real processes. Nothing is left to try for two restores without any contact.
