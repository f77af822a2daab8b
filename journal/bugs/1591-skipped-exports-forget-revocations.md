# 1591. A restore without its exports returned access to revoked nodes

**Found by** an independent model tester of restores, on real processes. It is a remainder of [923](923-removed-node-keeps-access.md).

**How it showed.** Two gateways were revoked after the backup. After a restore, `resume-writes --skip-exports` and `reseed`, both read and deleted a new document. Neither was a member, so `cluster nodes` did not list them.

**Cause.** Only `recover` and `load` merged the revocations. The re-seed then replaced the regions' catalogs, which were the only record of the names.

**Fix.** A relay's report of a mismatch carries the revoked names of its last catalog. `resume-writes --skip-exports` applies the rule of `recover` to them (`RevocationMerge`). Each re-seed revokes those that are not members. A deferred one does so at its request too, because the leader that ends the hold may lack the reports.

**Rejected.** Revoking members at a re-seed. A region may return weeks after the restore, when the operator has added such a name again and the cluster depends on it.

**Tests.** `RestoredRevocationTest`; `security_skipped_exports_forget_revocations` on real processes.

**Cost.** After `resume-writes --skip-exports`, as after `recover`, a member of the backup that was removed since counts as down until `cluster remove` or `cluster add`. Without an export, home cannot tell it from a revoked name that `--replace-topology` or a `cluster add` during the hold has admitted, so that one needs `cluster add` again.

**Still open.** A member of the backup regains access if home has no hold when the regions report, as after `restore --skip-exports`. `cluster nodes` lists it. `RestoredRevocationTest.revokesMembersInAReseedAfterTheHold` is the expected failure.
Left to try: record the position at which each name was last added, and revoke a member that home has not added since the histories diverged. A region that is cut off during the re-seed reports nothing, so names that only it knows are forgotten.
