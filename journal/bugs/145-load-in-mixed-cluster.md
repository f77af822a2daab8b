# 145. A leader of 0.2.0 ignored `if_max_seq_no`, and its gateway rejected every row of `load`

**Found by** an independent model tester of the fixes of `export` and `load`, before their release.

**How it showed.** During the upgrade, a write with the condition replaced a later one. Through an old gateway, `load` printed a
rejection for each row.

**Cause.** A node drops the components of a message that it does not know.

**Fix.** A gateway refuses such a write while its leader is of 0.2.0. A transmission is bound to that leader's epoch, so a change
of leader cannot bypass the check. `load` ends at the first such refusal, and names the cause.

**Tests.** The script `upgrade_load_in_mixed_cluster`, which was changed to accept that refusal. Also
`GatewayRoleTest.refusesIfMaxSeqNoWhileTheLeaderWouldIgnoreIt`.

**Cost.** During the upgrade, use the `load` of 0.2.0.

**Tried or considered in vain.** Omitting the condition for an old cluster would bring bug 28 back unnoticed.
