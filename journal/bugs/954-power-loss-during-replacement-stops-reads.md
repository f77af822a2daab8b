# 954. A cut-off region that loses power during a relay's replacement serves nothing

**Found by** an independent model tester, on real processes.

**How it showed.** A cut-off region that loses power during a relay's replacement serves nothing. Simulation seed 2000703633 shows it in 0.4.0, and seed 139 in 0.5.0.

**Cause.** While the joining relay's register is empty, it stands for that of the leaving relay, which the merge does not read. So [520](520-old-disk-during-relay-replacement.md) made every such merge wait for home, unless two
registers were complete. After a power loss none is.

**Fix.** After such a merge, each relay stores the new voting set on the leaving relay, and merges its register as a fourth (`RegisterRecovery.mergeLeavingRegister`). Every point is on two of the four, so one old disk among them hides none.
It uses the existing `HandoverRequest`, which release 0.4.0 answers too.

**Rejected.** Reusing `acceptHandover`. It needs the leaving relay's floor and a position of home, and after a power loss during a cut there is neither.

**Cost.** One more request. The region still waits for home if the leaving relay is dead or empty, or if a second voter is empty. Each of those is a second lost disk beside the new relay's.

**Tests.** `HomeLowerBoundTest.mergesTheLeavingRelayAfterAPowerLossBeforeTheJoiningRelayHasVoted` and seed 139 of `ClusterSimulationTest`, which both failed without the fix; `CUT_OFF` and `NO_LEAVING_MERGE` in
`models/relay_replacement.pml`; `storage_power_loss_during_replacement_stops_reads` on real processes.
