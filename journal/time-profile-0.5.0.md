# Where the time goes in 0.5.0, at the regional peak

2027-01-10, on `2679589d`. One run each, in this order on one load. No check found a wrong answer or a lost write; they covered 2% of the searches and at most 0.1% of the listings.

**The machines.** Home and one region, 250 ms and 200 Mbit/s apart, with TLS: 31 virtual machines, 236 AMD EPYC cores with AVX-512, and 24 GB of disk each. The region has 12 index nodes of 8 cores, 5 gateways of 8 and 3 relays of 4. Home has 3 log nodes, and 3 nodes with the other roles and one copy. A local round trip takes 3 ms. The hosts withheld 3% of the index nodes' CPU time, and 10 to 18% of the gateways'. Tunnels carry all traffic on the machines' own cores.

**The load.** 20 million listings in 3 shards and 4 copies, 30,000 writes/s, and the marketplace mix. [time-profile](time-profile.md) has the last run of all five regions.

## The table

Shares are of the region's index machines, unless a row names others. *Kernel* includes the tunnels. Disk waits were under 1% throughout.

| phase | took | limit, and how it is counted | 50% / 90% / last | computing | kernel | waiting, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A write, until it is searchable, beside 22,000 searches/s | p50 **254 ms**, p99 430, p99.9 688 | 135 ms: half of the round trip, and three local ones | At p50: acknowledgement 59, tick 12, WAN 128, apply 26, read point 3, probe 15 | Log nodes: 14% | 7% | 76%; the writes wait for lease renewals | The acknowledgement, whose p99 is 170. This run includes the slow nodes below. |
| A search, at 22,000/s | p50 **21 ms**, p99 78 | 10 ms: three local round trips, and 1 ms | Means: 6.4 ms for the read point, of which 2.7 are the exchange; 9.2 for the shards; 18% need a second round | 56% | 9% | 32%, for requests | Gateways with withheld CPU time, by inference |
| 45,000 searches/s offered | **42,900/s**; p50 190 ms, p99 483; 4.7% refused | About 500,000/s, at the 0.11 ms of a model that counts a search's memory accesses, and omits parsing and fetching | | 73% | 11% | 13% | CPU. A search takes **1.42 ms** in the search threads, and 1.60 at 22,000/s. The queue of 200 ms raises every latency, and the lag p50 to 389 ms. |
| A local rebuild, 3 to 6 shards and one new multi-field, at 22,000 searches/s | **481 s** | About 40 s: 24 µs to build and 7 to copy each listing, on the 30 idle cores less 8 for the live writes, and 10 s to switch | Six builders: 328 / 365 / 365 s. Twelve nodes: 411 / 463 / 485 s | 63% | 16% | 18%. Half of the nodes build nothing. | Copies fetched **170 GB for 48**. One node's disk filled, so it deleted a finished replica and fetched it again. Another was a million positions behind after its copy. |
| The 95 s after that cutover | **43% of the searches refused** | None | | 55% | 9% | 33%: eight nodes wait for four | Two shards had switched with about 2,000 files each, probably for lack of disk. Their nodes spent 2.7 times the CPU of the others on searches, which left their merges 0.4 cores. This is bug 822, marked fixed. |
| The catch-up after a cut of 180 s, past retention, at 15,000 searches/s | **128 s**, then 32,600 refused searches | 41 s: the 0.83 GB of log that it missed, on the 20 MB/s that the live stream leaves | The transfer ended after 100 s | | | The link. The backfill needed 25 s to reach 14 MB/s, and sent 1.24 GB. | The refusals came in the 24 s after the read point moved. |
| The same listings in 72 shards on the 12 nodes, in one copy, as 400 million would need | **10,300/s** at saturation | 42,900/s, as in 3 shards | | 58% | 9% | 28% | A search takes **4.9 to 5.3 ms**, of which 3.5 or more are the fan-out alone. |
| The leader is killed | Maximum lag **1.86 s** | 0.5 s: 150 ms to detect it, an election, and the steady lag | No write was saved for 0.44 s | | | | The first acknowledgements took up to 1.6 s. Home was also busy with the failing rebuild below; an earlier run without it took 1.82 s. |

- During the rebuild, the search p99 rose from 66 to 214 ms, and 5,600 searches were refused. After 140 s, it estimated another 81. Without load and with one copy, the region rebuilt to 72 shards in under 70 s.
- Home's nodes held 5.2 GB each, and had 18 GB free. That rebuild to 72 shards **failed there for lack of disk**, and then restarted and failed repeatedly.
- In the steady state the region spends 35 cores on searches, 10 on merges, 6 on applying writes and 4 on its network threads. Gateways take 0.3 ms per search, and their tunnels as much again.
- The load took 234 s without a cap, at 87,000 listings/s.
- With 130,000 writes/s offered, 70% were refused, and the others took **13 s** at the median, of which 11 in the generator's queue. Home's failing rebuild limited that run, so it shows no ceiling.

## One node that runs for 50 of every 100 ms

Each lasted 20 s. Cells are the median and the highest of the per-second figures, in ms. No request failed.

| slow node | write p99 | search p99 | maximum lag |
| --- | --- | --- | --- |
| None: before, and after | 166, 186; 158, 169 | 81, 122; 46, 86 | 395, 557; 387, 528 |
| A gateway of the region | 160, 180 | **106, 199** | 401, 514 |
| An index node | 163, 200 | 59, 118 | 434, 614 |
| The source relay | 160, 170 | 51, 68 | 397, 463 |
| A home node with a gateway, a relay and a shard | **498, 770** | 46, 59 | **803, 1,073** |
| A follower | 163, 187 | 40, 46 | 388, 477 |
| The leader | 163, 385 | 47, 57 | 454, 803 |

So one slow machine is tolerated while there is slack. The collapse at full size needs an overloaded gateway.

## Beside 0.4.0

Three alternating runs on one idle machine with 32 cores: two regions, 1 million listings, 30,000 writes/s and 5,000 searches/s. The host withheld the most from the first run of 0.4.0.

| ms | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Write p50 | 13, 12, 12 | 56, 65, 69 |
| Write p99 | 29, 27, 27 | 171, 166, 159 |
| Remote lag p50 | 203, 190, 193 | 234, 231, 236 |
| Remote lag p99.9 | 852, 268, 270 | 418, 412, 387 |

## Repeating this

The cluster ran for 48 minutes, with `bin/host-driver` and `journal/time-profile/sample_host.py`. Index nodes had 6 GB of heap. Under the marketplace mix, a rebuild needs `--rebuild-mappings`. To cut a region, partition its nodes but not the generators.

```sh
driver init --set index.replicas_by_region=home:0,au:3 --set channel.retention_bytes=500mb --set raft.max_retention_bytes=3gb
driver bench load --listings 20000000 --shards 3 --search-regions au --load-only --settle-timeout 10m
run="--listings 20000000 --shards 3 --search-regions au --skip-load --workload marketplace --write-rate 30000
  --compare-ratio 0.0002 --check-ratio 0.02 --allow-failures --settle-timeout 10m"
driver bench peak $run --search-rate 45000 --warm-up 20s --duration 45s
driver bench rebuild $run --search-rate 22000 --warm-up 20s --duration 600s --rebuild-at 20s --rebuild-source local --rebuild-shards 6 --rebuild-mappings FILE
driver bench outage $run --search-rate 15000 --warm-up 30s --duration 380s --outage-at 20s --outage-duration 180s
```
