# 145. A leader of 0.2.0 ignored `if_max_seq_no`, and its gateway rejected every row of `load`

**Found by** an independent model tester of the fixes of `export` and `load`, before their release.

**How it showed.** During the upgrade, a write with the condition replaced a later one. Through an old gateway, `load` printed a
rejection for each row.

**Cause.** A node drops the components of a message that it does not know.

**Fix.** A gateway refuses such a write while its leader is of 0.2.0. A transmission is bound to that leader's epoch, so a change
of leader cannot bypass the check. `load` sends the refused rows again without the condition. That is safe while every
transmission gets a definite result, so the load ends with an error after the first that does not, and sends no later row of those ids.

**Tests.** The script `upgrade_load_in_mixed_cluster`, three cases of `LoadRetryTest`, and
`GatewayRoleTest.refusesIfMaxSeqNoWhileTheLeaderWouldIgnoreIt`.

**Cost.** During the upgrade each bulk is sent twice, and a restart of the gateway can end a load. An export needs the condition, so it loads only afterwards.

**Tried in vain.** The first fix made `load` refuse a mixed cluster, on the guess that omitting the condition would bring bug 28 back unnoticed.

**Lead: the restore of a mixed cluster.** A node of 0.2.0 was once unhealthy 45 s after it. That did not recur in six restores with one or two such nodes: with either
release's `restore`, with an empty node of either release, and with and without a re-seed. Every node was green and counted correctly within 12 s of the first write.
