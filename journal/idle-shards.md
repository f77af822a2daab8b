# The cost of idle shards and nodes

2027-01-08. **Decision:** an idle shard keeps its own subscription, but passes a tick on the event loop without touching Lucene. Reports and
polls are spaced by the count of replicas.

## The problem
Beside 100 writes/s to one index, 150 empty indexes raised a node from 1.0 to 2.1 cores. The guess was the snapshot that each replica
opened at each tick. A profile showed that those threads were only a tenth of the increase. Most of it was quadratic bookkeeping:

| cause | change |
| --- | --- |
| Each view, three per tick, updated every replica, and each update searched the catalog's list several times. | Placement is derived once per catalog. Only a new catalog or a restore updates at once. |
| Each replica's tick sent a report of all replicas, with 20 ticks each, and each report made a proposal. | Reports are 0.2 ms apart per replica, and omit ticks that the point has passed. A relay proposes only if it has a newer tick. |
| Every index node polled the status of every replica ten times a second. | One interval per 80 replicas, and at most five. |
| Two thread hand-offs per replica and tick. | A step without documents reuses the snapshot on the event loop, 15 times in 16. |

`RecoveryTest.idleShardSubmitsNoTaskAtMostTicks` covers the last change.

## Measurements
One local region of three nodes with all roles, 100 replicas each. Cores per node without the compiler threads, over 10 s, within the JVMs'
first two minutes. Single runs on a machine with a load average of 60 to 95, so only the large differences mean anything. The changes
were not measured one by one.

| | before | after |
| --- | --- | --- |
| 100 writes/s | 0.81 | 0.65 |
| With 150 empty indexes | 1.10 | 0.74 |
| Of that, the index loop and the read point's loop | 0.21, 0.23 | 0.08, 0.06 |
| Without the writes | 0.37 | 0.24 |

## What remains
An idle node is far above 0.03 cores. It wakes about 1,500 times a second, in a flat profile: heartbeats, polls of sources, a credit per
subscription, and on log nodes a Raft barrier for every probe of the commit position. Those intervals set the failover time and the bound on
`lag_ms`, so they would have to lengthen while there are no requests. That was not built. An idle shard also still rewrites its state file every 5 s.
