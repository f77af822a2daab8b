# A slow leader hands over

## The problem

A leader stepped down only if a sync took 1.6 s, or nothing was committed for 4.8 s. On separate machines, a leader's disk of 10 MiB/s
gave a lag of 7.6 s and 169,294 refused writes, beside two healthy followers. Ratis commits nothing that the leader has not synced.

## The fault on one machine

`local slow --cpu` stops and continues the process every 30 ms. `--disk` is a preloaded library, because a wrapper in Java would miss
RocksDB, and cgroups need root. It models a page cache: only a sync waits. At 300 kB/s on all three relays, lag reached 10.9 s. The same
on every index node for 8 s gave 0.8 s. The first version reported that the library was not loaded, because a child of
the node had written its own process id into the control file.

## The design

[Log nodes](internals/log-nodes.md#a-slow-leader) has the rule. `LeadershipPolicy` also makes the decisions that were in four other
classes. `ThreadWatchdog` only supplies a symptom. The adoption of an inactive node's later term stays in `LeaderMaintenance`, because it writes to the disk.

These options were not built:

| option | why not |
| --- | --- |
| A limit on the leader's queue delay | Flow control and a batch job fill the queue of any leader. |
| Comparing log positions | They show a slow disk, but a leader that lacks CPU is never behind its followers. |
| Ratis's priorities | A leader yields even to an unreachable peer, and refuses writes meanwhile. |
| Committing the pending appends first | That waits for the slow resource. Receipts already make a resend safe. |

## Measurements

One region with separate roles and two index nodes, 30,000 listings, 3,000 writes/s and 50 searches/s, with only the C1 compiler. All processes
shared five or six cores and one disk of a busy machine. Each fault lasted 12 s. There was no WAN, which would add 125 ms. No request failed in any of these runs.

| maximum lag of three runs, s | before | first version | final |
| --- | --- | --- | --- |
| No fault | 0.50, 0.48, 0.70 | 0.41, 0.84, 0.75 | 0.44, 0.52, **1.36** |
| The leader with `--disk 1mb` | 3.82, 3.87, 3.23 | 1.50, 1.61, 1.97 | 1.32, 1.51, 1.40 |
| The leader with `--cpu 0.1` | 2.90, 5.11, 3.98 | 1.65, **2.13**, **2.65** | 0.87, 1.63, **2.05** |

The versions ran one after the other, not alternately. In a cluster with one log node of 0.3.0, and all other roles of it, the
leader with `--cpu 0.1` handed over to the upgraded follower. No request failed, and lag reached **2.56 s**, in one run.

**The target of 2 s is missed with a tenth of the CPU.** The slow node must itself detect the fault, which took up to 1.7 s, and request the transfer.
In the first version that transfer took 0.5 to 0.7 s, and a new virtual thread needed 0.2 s to log one line. The final version uses a running
thread. Its gain is within the spread of the runs. Followers that depose a slow leader would not depend on its CPU.

| uniform overload for 20 s, one run each | transfers, first version | final |
| --- | --- | --- |
| 30,000 writes/s offered, 11,236 saved | 0 | Not run |
| Every log node with `--disk 2mb` | 0, and one step-down for a sync of 1.6 s | 0 |
| Every log node with `--cpu 0.2` | 2, one of them as the throttles started | 1 |

In `LeadershipPolicyTest`, a load that slows whichever node leads causes one transfer in ten minutes.

## Wrong guesses and limits

- The round trip is that of a status request, so it includes the queues of an overloaded node: 316 ms on loopback. Subtracting the round trip
  of a request to the node itself did not end that: the final transfer with `--cpu 0.2` reported 348 ms. The kernel's estimate for the connection would exclude them.
- One run without a fault had a transfer, which cost the 1.36 s above. The leader's threads woke 7 ms late on the shared cores. The rule does not ask whether writes suffer.
- A leader stays if both followers were slow only as leaders within two minutes, unless it is four times slower than they were.
- No delay shows packet loss that spares the median round trip, slow reads of the store, or cores that are slow but wake threads on time.
- A slow network was tested only in `LeadershipPolicyTest`.
