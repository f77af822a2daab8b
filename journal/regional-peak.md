# Runs at the regional peak

2027-01-08. **Decision:** changes to the scheduler, the executor and the merges are judged on separate machines at 20 million listings. One machine
showed none of the failures below. [Performance](../docs/performance.md) has the layout and the last run.

Every row is one run with 30,000 writes/s and, unless it says otherwise, 45,000 standard searches/s. Index cores are the busy ones of 96, tunnels
included. The data was loaded anew before `15c5d72e` and `c7907476`, and one index machine was replaced, so rows differ by more than their commits.

## The standard mix and the rebuild

| commit | change | steady index cores | in a rebuild to 12 shards from local data |
| --- | --- | --- | --- |
| `d27396d` | | 59, just after the load, with no merge running | In 100 s, 162,089 searches refused; the median rose from 27 to 346 ms. |
| `7a6343c` | The scheduler; live statistics | 66 | In 100 s, none refused; p99 118 ms over the run. |
| `86e4390` | The batch executor; merges yield | 73, and 11% refused | Not started |
| `3b948bb` | Stored field lengths | 75, and 3 to 5% refused | We lowered the load to 20,000/s. The disks filled, and it never cut over. |
| `15c5d72e` | Small merges do not yield; 4 segments per tier | 67 | Not started |
| `e680de16` | Builders merge; copies only mirror | 70 | 0.09% refused. 777 s, of which the last 217 had no load. |
| `c7907476` | 8 segments per tier, 16 in builders | About 60, over 5 minutes; 6 more were stolen | 0.7% refused until a machine was lost. Every shard was built, but after 900 s, the last 270 idle, there was no cutover. |

The last run's steady p99 was 918 ms, with single searches of up to 29 s; `15c5d72e` had 218 ms. One generator retransmitted 61,133 TCP segments in five minutes, and the other seven at most 8,
so packet loss at that machine is the likely cause. The cutover [waited for two copies on a slow machine](rebuild-takeover.md#rebuilds-that-did-not-end). We ended the run by deleting the
index, so its final comparison did not run. Its other checks found no violation.

From home, `ca372c48` rebuilt those 12 shards to 6. A region with 12 shards was already at its limit: it refused 4% of the searches, the rebuild
was suspended most of the time, and we stopped it at 42% after 600 s.

What each failure taught:

- **The first result misled us.** A hundred seconds without a refusal said nothing about the copies, the disk or the cutover, which all come at the end.
- **Merges are search work.** When they yielded to searches, busy nodes reached 35 to 44 segments per shard, against 14 to 19 on an idle one. Searches became dearer,
  and merges got still less. We first blamed the new executor.
- **We then overcorrected** with four segments per tier. A simulation of Lucene's policy showed that only the yielding had mattered.
- **A rebuild without searches became three times slower, and we blamed the merges.** Home copied 9.8 million listings in 100 s on `7a6343c`. It needed about 530 s for all on `3b948bb`,
  which still deferred merges, and over 600 s on both later commits, whose merge policies differ. Its nodes had two idle cores. The untested suspect is `86e4390`, since which
  background tasks sleep whenever the kernel's run queue shows no spare CPU. [That rule has since been deleted](cpu-scheduler.md#the-run-queue-rule-is-deleted).
- **Two generations need 19.5 of 24 GB.** Superseded files stayed pinned while no write came, and all four copies merged the same segments.
- **These machines have almost no cache.** A dependent load in a 4 MB array took 150 to 200 ns on eleven index machines under load, and 16 ns on the twelfth. A call took about 400 µs
  on the former and 83 on the latter. A harness on a quiet machine understates every cache miss.

## A third of the region

`ac1dcc57` ran with the same load on each index node and a third of them: 6.7 million listings in 2 shards, four copies on 4 nodes of 8 cores, 10,000 writes/s,
and all 45,000 searches/s through 9 gateways. A local rebuild to 4 shards began after 100 s, and the load ended 560 s later.

| | steady | in the rebuild |
| --- | --- | --- |
| Failed searches | None of 4.5 million | None in the first 150 s, then 0.22% |
| Busy index cores, of 32 | 22.9 | 27.0 |
| Of those: searches; transport; outside the JVM, mostly the tunnel | 12.6; 2.8; 4.3 | 13.0; 2.6; 4.9 |
| Merges; apply; flushes | 0.5; 1.6; under 0.2 | 2.4; 1.7; 0.5 |
| Busy cores of gateways and relays | 22.6 | 22.6 |

- **The rebuild took 692 s, and ended only after the load.** Three shards were nearly built by then. The fourth had stood at a fifth: its node's queued searches suspended background work
  for 68 to 98% of the time, so it fell 2.2 million positions behind. No other node took that shard over, and the gateways did not relieve its node enough.
- **The bottleneck is the index nodes' CPU.** A node saturates near 7 of 8 cores, and a search thread then waits for a CPU about as long as it runs. That left 0.2 to 0.7 cores for the rebuild.
- Home, without searches, took 187 s on nine cores. That is the speed from before the rule on the run queue, in one run of another size.
- The cold region failed 26,000 searches in its first 15 s.
- **The run has no latencies.** We stopped the machines before `bench` had printed its report. Its first 100 s also had no deletions to merge.

Next to try: give each search a cost at a node that builds, so that routing equalizes the builders' progress and not the queues.

## The marketplace mix

| commit | offered | result |
| --- | --- | --- |
| `86e4390` | 20,000/s | No answer for 25 s with 62 cores idle: one thread counted field lengths while the others waited. Then about 9,000/s. |
| `86e4390`, warm | 8,000/s | p99 71 ms, on 60 index cores |
| `15c5d72e` | 15,000/s | 12,951/s answered, at p99 442 ms, on 82 cores |
| `c7907476` | 12,000/s, just after the load | 1.4% refused, at p99 424 ms |

The mix leaves some choices open. We took the dearer reading where we could: half of the texts outside the first two classes are disjunctions, and filters are drawn
around a real listing, so that few searches are empty. The standard mix's requests are byte for byte as before, by a hash of 20,000.

## Choosing gateways
`bench` now sends each request to the gateway with the fewest outstanding ones. A gateway that refuses connections has none, so a failure counts for a second.
The cost: a paused gateway holds few requests, so a pause no longer produces the burst that round robin did.

## Mistakes of method
- Profiles started on a timer, and one recorded an idle node, because `bench` took longer to start than we had assumed.
- We compared steady CPU with a run taken just after a load, which has no deletions to merge.
- No row has three alternating runs.
