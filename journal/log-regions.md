# Log nodes in three regions

## The problem

The loss of home stopped all writes, lost those that no region had received, and ended in a new cluster. [Log layouts](../docs/recovery.md#choose-a-log-layout) describes the result.

## Decisions

| decision | alternative, and why not |
| --- | --- |
| Five voters, 2+2+1 | Ratis's listeners need a live majority to be promoted. |
| `HomePreference` returns the leadership | With Ratis's priorities, a leader yields even to an unreachable peer. |
| Each dialer replaces the Raft port by the emulator's | Raft over `Endpoint` needs a new appender. |
| A node adds its longest minimum round trip to its timeouts | One larger timeout would slow the default layout's elections. |
| A moved log leaves *spare* log nodes | A drain takes a node's other roles too, and a region needs its three relays. |
| They become spares one at a time | In `log_regions.pml`, a move from five nodes to three otherwise never ends: the leader counts only listed nodes as active. |
| The receiver of a checkpoint stores the log beside it | A longer retention is bounded by the leader's heap. Repeated copies of the changed files may never converge, because compaction rewrites them. Neither was built. |
| An epoch stores its cause from cluster version 0.4 on | `LegacyEpochs` must stay, for stored histories and mixed clusters. |

## Measurements

Three regions of three nodes, 80, 80 and 137 ms apart, with one shard, no second copy, 10,000 or 20,000 listings, 1,000 writes/s and 30 searches/s. The nine nodes, the emulator and the generator
shared 8 cores, with only the C1 compiler. **Those cores were over 90% busy,** so the times include waits for the CPU. At 3,000 writes/s, with two shards and two copies, both layouts missed the 3 s without any fault.
The runs were not alternated, and the builds differ in the append window. Nothing was measured at 30,000 writes/s.

| no fault, one run each | home only | three regions |
| --- | --- | --- |
| Acknowledgement, p50 and p99, ms | 60, 199 | 166, 303 |
| Lag in the farthest region, p50 and maximum, ms | 224, 447 | 350, 582 |
| Bytes per write on all links, control messages included | 536 | 1,135; 995 to 1,664 in three other runs |

| fault | longest time without a saved write, s | slowest write, s | maximum lag, s |
| --- | --- | --- | --- |
| Home is cut off and killed; the writers are in the second region; four runs | 1.67, 1.59, 1.21, 1.30 | 2.44, 2.28, 1.82, 2.09 | 2.62, 2.51, 1.91, 2.18 |
| Home returns empty, copies checkpoints and leads again | 0.94 | 1.36 | 1.50 outside home |
| `move-home` with three regions, and back | 1.26, 0.64 | 1.72, 1.05 | 1.85, 1.36 |
| `move-home` of a home-only log, and back; twelve nodes; before the fix of [457](bugs/457-return-home-aborts-an-admission.md) | 2.60, 0.96 | 3.87, 2.00 | **3.92, 3.21** |
| The first of these moves after that fix, at 500 writes/s on 5,000 listings; it took 23 s | 1.22 | 1.92 | **2.07** |

No request failed in these runs, and the final comparison of every listing found no difference.

## Wrong guesses and limits

- A window of 32 appends seemed enough, since it holds 16 MB. But a lightly loaded log has small entries, which then waited for a second round trip: the median acknowledgement took 196 and 251 ms, against 150 with 128 appends. The window now grows with the round trip.
- Under overload, a wake-up delay of 3 to 7 ms moved the leadership to another region, and back 5 s later. Such a handover now needs four times the delay. One handover in that run took 3.2 s and four terms, for an unknown reason.
- Comparing the log nodes' status delays would report every distant node as slow, so only those of one region are compared.
- Seed 1,000,000,280 drained a log node and then lost home, which left two of four. Such a drain is now refused.
- Elections had two faults that three nodes do not show: [455](bugs/455-voters-alternate-refusing-pre-votes.md) and [456](bugs/456-minority-raises-its-term.md).
- The pacing of a checkpoint has run only on copies of about 10 s. Applying the stored log has run only in `LogCheckpointTest`, without RocksDB.
- The simulation replaces Raft, so it checks the routes, relays and catalog steps of these layouts, and not the elections.

## The loss of home at 30,000 writes/s

2027-01-09. **Question:** do writes resume within 3 s at the full rate, and what does the layout cost there? Five log nodes and three regions at that rate do not fit on 32 cores.
The smallest cluster has 5 log nodes of 8 cores, 9 nodes of 4 cores with the other roles, and 3 generators of 4; 88 cores.

**Answer, for `6503ccb2`: yes.** The cluster had 99 cores in the end. Home is 80 ms from the second region, the third is 130 ms from both, and each link has 200 Mbit/s. Each row is one run at 30,000 writes/s, with three shards and one copy.
No request failed, and no check found a violation; the last run compared every listing with what had been saved.

| run | longest time without a saved write, s | acknowledgement p50, maximum, ms | lag in the third region: p50, p99.9, maximum, ms |
| --- | --- | --- | --- |
| Steady, with the writers at home, 40 s | 0.05 | 100, 352 | 222, 541, 582 |
| `move-home` to the second region, and back | 0.97 | 174, 1,532 | 249, 1,557, 1,638; 1,712 in the second |
| Home is cut off, and loses power 7 s later; the writers are in the second region | **1.68** | 153, 1,991 | 266, 1,909, 2,032 |

A home-only log acknowledges in [17 ms](marketplace-peak.md), so the layout adds one round trip to the second region. Its WAN bytes were not measured here, since `/_replication` does not count Raft's.
