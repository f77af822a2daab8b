# The first fault campaign on separate machines

## Why

One machine cannot drop unsynced data, slow a disk or partition a region internally. The audit had never met those faults,
nor a real write load.

## The run

Commit `8ae621d`, with TLS and API keys. Three regions (130 and 250 ms, 200 Mbit/s), 19 nodes of 8 cores: three log nodes,
one copy of each shard in two regions and two copies in the farthest. 2 million listings, 30,000 writes/s offered, 300
searches/s over all regions, 10% of channel messages reordered and 10% duplicated. `bench` rebuilt the listings once from
local data; `audit` wrote to its own index and took it to generation 31. In 15 minutes, 106 random faults of 2 to 20 s:

| fault | count |
| --- | --- |
| `kill -9` | 31 |
| Pause | 18 |
| Power loss, 4 of them of all three log nodes at once | 16 |
| Partition: a log node, one node in one direction, or a region's link to home | 15 |
| Empty or old disk, 3 of them on a log node; only while the region was green | 12 |
| Slow disk | 7 |
| Clock five minutes ahead | 5 |
| Full disk | 2 |

Eleven of the kills and pauses hit the leader. Faults overlapped.

## Result

No violation in the audit (203,482 writes, 12,717 of unknown outcome, and 128,983 reads) or in `bench` (17 million saved
writes). `verify` was clean on 48 replicas of 2,709,419 documents, in 29 s. No node exited by itself.

## What it does not show

- **The 3 s of P1, and availability, were reported and not checked.** With a fault every 8 s and one copy in two regions,
  some shard was often without any copy. Median lag was 2.3 to 4.1 s and the maximum 118 s, and 18% of the searches
  got 503. A run that checks P1 needs two copies everywhere and the fault log as an input of the checker.
- **Only 18,900 of the 30,000 writes/s were saved.** The rest got 429 or had an unknown outcome. That is far more than the
  elections explain. The guess, not yet tested: a restarted replica replays on a cold JVM, and flow control throttles all
  writers for it, also for a second copy.
- No packet loss, no pause past 60 s, no power loss of a whole distant region, and no outage past retention.
- The three regions were a saving; the goal is five.
