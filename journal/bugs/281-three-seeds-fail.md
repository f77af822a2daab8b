# 281. No request reached a drained log node that still led

**Found by** the simulation, in seeds 4012462 and 4014399 of 20,000. The third failure of that run, seed 4019394, is [332](332-deletion-passes-later-cutover.md). It has not been shown on real processes.

**How it showed.** A log node had been drained. Home then saved no write for 3 s, and no region could bound its lag.

**Cause.** The drained state starts a node's removal from the Raft group, so for a while the node can lead, or be elected. `RoutingHomeClient` ignored every hint to a drained node. A real leader usually hands over at its next
poll, within 250 ms. But `MembershipPlanner` first admits any joining member, and plans no removal that leaves no active majority. By reading, writes then stopped for that whole time.

**Wrong guesses.** That the leader emitted no ticks: it had no writes. That the checker's limit should follow `timer_scale`. That the simulated group keeps a drained leader for too long.

**Fix.** A client follows a hint to any node with the role `log`. It tries a drained one only while it presumes it to lead.

**Test.** `RecoveryScenarioTest.drainedLeaderServesUntilItLeavesTheGroup`.

**Cost.** None.
