# Passing one late replica

2027-01-10. **Decision:** the read point passes a replica that is 10 ms late, if it is the only one of its shard and two following replicas hold the tick. With one slow index node, the median lag is that of a healthy region.

## The problem

The point waited for every replica within 200 ms of its fastest sibling. So the slowest of a region's replicas set its lag, and a node that was always 120 ms late was awaited for ever.

## The rule

Two holders keep the point readable after the loss of one, and a shard with two copies behaves as before. `late_replica.pml` checks that. The choice of a tick changes no answer.

- **Why 10 ms.** Without a delay, the last of three healthy replicas would be passed at every tick, and searches would avoid it until its next report. A node with several shards would then lose a search for any one of them, which adds calls. That cost is reasoned, not measured. The delay needs no timer: it is checked at each report and each synced tick.
- **What the simulation's prototype missed.** A gateway routes by a status that it polls every 100 ms or more, and health and placement read the same status. Each took a replica without the point for one that is not current. A passed replica would have lost its searches for a whole poll, and turned the region yellow. The status now names the replicas that are passed but keep up (`RegionStatus.passedReplicas`).
- An exchange names up to 128 replicas that lack its tick, instead of 32.

## Measurement

The set-up of [lease-renewals](lease-renewals.md#measurement). After its run, one of the four index nodes was stopped for 80 of every 140 ms, for 6 s of warm-up and 10 s measured. The last column also has [ticks of 20 ms](tick-interval.md#ticks-of-20-ms-under-load), so the rule's own gain is in the difference from the healthy row.

| remote lag, ms | 0.5.0 | renewals on demand | and this rule |
| --- | --- | --- | --- |
| Healthy, p50 | 233, 233, 240 | 194, 196, 196 | 175, 175, 173 |
| One slow node, p50 | 277, 281, 279 | 226, 228, 224 | 179, 174, 173 |
| One slow node, p99 | 420, 410, 412 | 367, 305, 334 | 326, 230, 216 |
| One slow node, p99.9 | 477, 494, 444 | 410, 322, 408 | 358, 251, 272 |
| One slow node, search p99 | 31, 28, 33 | 26, 26, 28 | 46, 26, 28 |

The slow node cost 28 to 33 ms of median lag without the rule, and at most 4 ms with it. No request failed. Saturated index nodes, and hundreds of replicas, have not been measured.
