# The cost of idle shards and nodes

2027-01-08. **Decision:** an idle shard keeps its own subscription, but passes a tick on the event loop without touching Lucene. Reports and
polls are spaced by the count of replicas. [idle-timers.patch](idle-timers.patch) saves an idle node 30%, and is not applied yet.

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

## Idle timers
The patch stops or slows the timers that detect no failure, after a second without work.
[idle-cpu.py](idle-cpu.py) sums the kernel's counters by thread name. Both builds ran at the same time, each as one local region of three nodes with the default
timers, on the same three cores of a loaded machine, without the optimizing compiler. The table has medians of three windows of 15 s.

| change | threads | millicores per node | wake-ups/s |
| --- | --- | --- | --- |
| An idle leader appends a barrier every 100 ms instead of 20, which adds up to 80 ms to `lag_ms` | Ratis and gRPC | 167 to 84 | 630 to 310 |
| An idle publisher's timer runs every 100 ms instead of 10, and sends a shard 2 heartbeats a second instead of 10 | `relay`, `log` | 50 to 33 | 270 to 130 |
| The hedge timer runs only while reads do | `gateway` | 8 to 2.5 | 69 to 14 |
| All | All | 395, 339, 391 to 271, 242, 275 | 1,680 to 1,110 |

A second pair of clusters gave 487, 387, 406 and 337, 269, 272. With 20 empty replicas on each node it gave 470, 471, 496 and 351, 327, 340: about 3.3 millicores per
replica in both builds. So we were wrong to expect a gain there from the fewer heartbeats. The largest increase is on the index loop, which reports and updates every replica
ten times a second. A run with 100 indexes saturated the cores, and is omitted.

**Why it is not applied.** It changes the schedule of every simulated seed, and seed 126 of the first 150 then fails: `CommitCopy.cancelCopy` deletes a copied commit, which the
durability checker takes for the replica's last one. The patch does not touch that code, and the index was being deleted, but we have not established whether the product or the checker is wrong.
Apply it once that is settled and all seeds of the build pass.

## What remains
With the patch, an idle node is still about nine times above the goal of 0.03 cores, and an empty replica three times above 0.001.

| cause | share | why it stays |
| --- | --- | --- |
| Raft's heartbeats, and ten barriers a second | 31% | They set the election timeout and the bound on `lag_ms`. |
| The control connections: a ping every 30 ms, and the messages below | 23% | They set the time until requests avoid a dead node. |
| Status polls, replica reports and exchanges of the read point, every 100 ms | 26% | They set the failover time of relays and index nodes. |

Those intervals would have to lengthen while there are no requests, so that the first request after a failure waits longer. That was not built. `timer_scale` makes the same trade by hand.
