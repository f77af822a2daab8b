# 1591. A restore without its exports returned access to revoked nodes

**Found by** an independent model tester of restores, on real processes. It is a remainder of [923](923-removed-node-keeps-access.md).

**How it showed.** Two gateways were revoked after the backup. After a restore, `resume-writes --skip-exports` and `reseed`, both read and deleted a new document. Neither was a member, so `cluster nodes` did not list them.

**Cause.** Only `recover` and `load` merged the revocations. The re-seed then replaced the regions' catalogs, which were the only record of the names.

**First fix.** A relay's report of a mismatch carries the revoked names of its last catalog. `resume-writes --skip-exports` applied the rule of `recover` to them (`RevocationMerge`), and each re-seed revoked those that were not members.
Members of the backup still regained access after `restore --skip-exports`, because without a hold home could not tell them from names that the operator had added again.

**Second fix.** The topology records the position at which `cluster add` or `restore` has last given a member access (`admissionSeqNos`). Home revokes a reported member unless that position is after the reporter's log, or after the last restore.
The second condition covers a late clock, and the first a reboot since the addition. The rule no longer needs a hold or a command, so the leader applies it at each report of a mismatch.

**Rejected.** Revoking a log node at a report. It may only be slow to start, and a group with a revoked member cannot recover from a reboot unattended. `recover`, `load`, `resume-writes` and `reseed` revoke one that is down.

**Tests.** `RestoredRevocationTest`; `BackupTest.recordsTheAdmissionOfARevokedNameThatTheNewTopologyHas`; `security_skipped_exports_forget_revocations` on real processes.
A variant of it with `restore --skip-exports` and two removed members showed a write, a read and a delete through one of them without the second fix, and none with it. The other kept its access after `cluster add`.

**Cost.** A member of the backup that was removed since counts as down from the first report, until `cluster remove` or `cluster add`. That includes a name which `--replace-topology` reuses. A `cluster add` before that report changes nothing, and must be repeated.

**Third fix.** A region that was cut off during the re-seed reported no names, so those that only it knew were forgotten. Its relays' logs pass to the new history at once, but its read point stays in the lost one until the backfill ends,
and the register keeps that point's catalog on disk. So each report of a superseded point now has the names that this catalog has revoked, and the leader merges them with the position of the point.
No format changes, and nothing is added to the reports of a current region. `RestoredRevocationTest.repeatsTheRevocationsOfARegionThatMissedTheReseed` and `ServedHistoryTest.reportsTheRevocationsAtAPointThatAReseedHasSuperseded` fail without the fix.
On real processes in three regions, only a stopped region knew a revocation. After the restore and the re-seed, the revoked gateway read a new document; once that region was back, it got 503.

| rejected | why |
| --- | --- |
| A file of revoked names on each relay, until home confirms them | A new format and a confirmation, for what the register already stores. |
| The names of the relay's last catalog, as in a mismatch | The gap replaces that catalog, perhaps before the first report. |

**Its limits.** Nobody can act on a name before a region that knows it reconnects, and a revocation that the region had received but not served is still forgotten. If the exports were skipped, such a region can also cause [1850](1850-lagging-region-revokes-added-member.md), which costs availability only.
The members that a restore may need are [923](923-removed-node-keeps-access.md).
