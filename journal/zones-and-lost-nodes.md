# Zones, and the unattended replacement of lost nodes

**Problem.** Placement knew no zones, so one zone could hold every copy of a shard, and a dead node kept its replicas and votes until an operator drained it.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| What is a lost node? | An automatic drain, the first plan. `RegisterRecovery`, `EpochGuard` and `ServedHistoryGuard` read every state but `ACTIVE` as an operator's decision to abandon that node's points. With that meaning, `node_replacement.pml` (`LOST_IS_DRAINED`) finds a falling read point. A drained node also cannot return. | `Topology.lostNodes`, beside the state. It uses a drain's steps, and none of those three classes changed. |
| Who measures the time? | The leader's own heartbeats, which cannot tell a dead node from a cut link. The reports' `unavailableNodes`, which would demote a log node that copies a checkpoint for an hour. | `downNodes`, in the reports of at least two voting relays. Time adds up until the node has recovered, so a crash loop expires too. |
| Which relays vote at first? | Three from different zones. The first set is derived, not stored, so zones that are added later would change voters without a handover. | The first three, as before. The leader then moves one vote at a time. |
| What is a spare log node? | A new key in the configuration. Dropping any dead member, which would take five nodes to a quorum of two. | An even group drops its lost member; an odd one first admits a spare. The parity is the only state, so a new leader continues. |
| How is a new generation placed? | A zone test in the greedy choice, which can leave the last shards with nodes of one zone only | Quotas capped by zone, and a cyclic assignment. Regions without shared zones keep the greedy placement. |
| Will a copy fit? | Each replica's size in each report, which is sent to three relays at every tick | Three numbers for each node. A holder's largest replica bounds the shard, so a small shard can be refused needlessly. |

The limits of 50 ms of search delay, half of the weight, and a quarter for merges are estimates, not measured optima.

## Measurement

One region: `local up --regions 1 --zones 3 --index-nodes 6 --heap 768m --set placement.replace_after=10s`. `bench` ran on the surviving gateways, with
200,000 listings in 6 shards of 2 copies, 1,000 writes/s and 200 searches/s, for 42 s after 8 s of warm-up. All six nodes and the generator shared six cores of a busy machine.
Each zone was lost once, in this order, each time with the leader, and returned as soon as every shard had two copies again.

| zone | fault | lost after | two copies after | return | green and balanced after the return began | failed searches | longest time without a write | maximum lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a | SIGKILL | 11.9 s | 16.4 s | Own disks | 34 s | **87**, with 429 | 1.7 s | 2.7 s |
| b | SIGSTOP | 11.0 s | 14.3 s | SIGCONT | 6 s | 0 of 8,428 | 0.6 s | 1.0 s |
| c | SIGKILL | 11.1 s | 14.6 s | Empty disks | 35 s | 0 of 8,391 | 0.8 s | 1.0 s |

No answer was wrong. In the first run nothing failed in the 30 s after the kill. The refusals came about 17 s after the two nodes had started again, from the search queue of a
surviving node. That run also had 42 failed requests in its warm-up, before any fault. The likely cause is that new JVMs compile on the survivors' cores; that was not
isolated. In the first and third runs the load ended before the balancing. The time for large shards was not measured.

`ZonesIT` moves a relay's and a log node's vote three times. The simulation passed 500 seeds from 2,000,000,001.

## Limits

- The model was written after the policy's first version. Neither it nor the simulation found a defect.
- A replacement first counted as the loss of one register, although no operator chooses its time now. [520](bugs/520-old-disk-during-relay-replacement.md) removed that limit.
- A leader that changes more often than `placement.replace_after` marks no node as lost.
- Running log nodes are not exchanged for spares to spread them.
- A restore of a backup that precedes several replacements in one region is untested.
