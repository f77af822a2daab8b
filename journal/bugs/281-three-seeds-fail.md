# 281. Three simulated runs fail, with no established cause

**Found by** the simulation, among 20,000 seeds. None has been shown on real processes, and the simulated home or a checker may be at fault.

| seed | how it shows |
| --- | --- |
| 4012462, 4014399 | A log node has been drained. The leader then emits no tick for 3 s, so no region is fresh. |
| 4019394 | During a rollback and a partition of an index node, a region publishes a point although one shard has held no tick since its cutover (I8). |

**From reading.** The first two have `timer_scale` 2 and seem to follow a change of leader, while the checker's limit is not scaled. In the third, an index was probably deleted. That may move the point, but `CutoverChecker` has no such case.

**Fix.** None was attempted.

**Test.** `ClusterSimulationTest.reproducesAnOpenBug` expects the failures.
