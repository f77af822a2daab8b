# 954. A cut-off region that loses power during a relay's replacement serves nothing

**Found by** an independent model tester, on real processes.

**How it showed.** A cut-off region that loses power during a relay's replacement serves nothing. Simulation seed 2000703633 shows it in 0.4.0, and seed 139 in 0.5.0.

**Cause,** by reading. While the joining relay's register is empty, `RegisterRecovery.finishMerge` counts every register without a marker as missing.

**Open.** No fix has been tried yet.

**Test.** `storage_power_loss_during_replacement_stops_reads` and `ClusterSimulationTest.servesNothingAfterAPowerLossDuringARelayReplacement`, which are expected failures.
