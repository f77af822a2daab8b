# 278. A power loss just after a re-seed arrives stops a cut-off region's reads

**Found by** the simulation, in seed 4002352 of 20,000. It has not been shown on real processes.

**How it shows.** A region is cut off and loses power during a re-seed. Afterwards it does not serve one index (I5).

**Cause.** Relays that have passed a re-seed serve no earlier record. Replicas commit the read point only once they notice that gap, so after a power loss in between they cannot reach the point again.

**Fix.** None was built. An urgent commit while the point is below the re-seed would only narrow the window.

**Test.** `ClusterSimulationTest.reproducesAnOpenBug` expects the failure.
