# 95. Health is red under two accepted settings, and a weight exceeds the replica limit

**Found by** an independent model tester of upgrades.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With `timer_scale: 15`, about 30% of the answers were red. | The polls of the relay's status were scaled, and its maximum age was not. | Both are scaled. | `RegionStatusPollerTest` |
| With `tick_interval: 0`, health was always red. | It divided by that interval. | Less than 1 ms counts as 1 ms. | `ShardHealthTest.countsTheTicksOfADuration` |
| A weight of 1,000 put 7 replicas on a node whose limit was 4. | The check divided the replicas by the node count. | It adds up the balancer's own shares. | `MembershipTest.refusesAWeightThatOverloadsAnIndexNode` |

The scripts are `upgrade_replica_limit_and_health.py` and `upgrade_zero_tick_interval_health.py`.

**Cost.** None.
