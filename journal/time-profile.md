# Where the time goes, at full size

2027-01-10, on `22a1fb9e`. **One run, and no change of the code.** The rebuild takes 4.5 times its limit and the load 1.5 times. Single requests take 3 to 15 times theirs, at the median.
The hosts withheld 10 to 36% of the CPU time by role, and up to 62% of one machine's, so this is a measurement on uneven hardware. No response had a wrong watermark, version or source.

## The job

The brief's rig at its full size: five regions, 20 million listings, 30,000 writes/s and 200,000 searches/s of the standard mix, with a rebuild from 3 to 6 shards and a new analyzer.
The layout is that of [the earlier attempt](marketplace-peak.md#question-3-do-five-regions-hold-200000-searchess-through-a-rebuild-and-the-leaders-death): 114 virtual machines and 864 cores, without AVX-512, of which the generators have 144.
A distant region has four copies on 12 index nodes, and home two on 6. The links have 200 Mbit/s, and round trips of 80 (`us`), 140 (`eu`), 190 (`ap`) and 250 ms (`au`). One inside a region takes 2 ms or more.
The customer's 400 million listings were not run: that [takes 5,400 index cores or more](../docs/sizing.md#a-marketplace-with-400-million-listings).

Three machines were lost during the rebuild, unplanned: a log node after about 230 s, an index node at home after 330 s, and one in `au` after 540 s. They are missing from the shares below.

## The table

The shares are of the machines' CPU time, from `/proc/stat`, up to the 90%. *Kernel and tunnels* is all busy time outside the node's own code, which is mostly sending and receiving. *Disk* is `iowait`. *Withheld* is `steal`.

| phase | took | limit, and how it is counted | 50% / 90% / last | computing | kernel and tunnels | disk | withheld | waiting, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load, on 54 index nodes | 509 s | 335 s: the 8.4 GB that each region received, at 200 Mbit/s | Not apart: flow control keeps all in step. Every region had all listings about 2 s after the last write. | 24% | 7% | 1% | 8% | 60%, for records. The links averaged 66% of their cap, while home's write limit swung between 4,600 and 160,000/s. | No tail |
| Rebuild: the backfills of 30 shards | 620 s | 170 s: the 5,150 core seconds that a distant region spent on its whole rebuild, spread over the 30 cores that its peak left idle | 436 / 529 / 620 s; the first took 173 | 49% | 18% | 1% | 12% | 20%. Half of a distant region's nodes build nothing, and the builders yield to searches. | **Waiting for searches.** A builder's time follows the share of time for which queued searches held it to its minimum (r = 0.72 over 23 builders): 2% for the fastest, 65% for the slowest. The last was at home, with 49% withheld. |
| Rebuild: both replicas of 52 index nodes are current | 778 s | The same 170 s | 567 / 651 / 778 s | 40% | 16% | 1% | 10% | 34%, for the builder's commits. The load ended at 480 s. | **A slow machine, and repeated work.** The last four held the two shards of one group of nodes in `eu`. Its builder had 43% withheld, and then merged. The last copy, with 40% withheld itself, had fetched all but 265 MB when a new commit made it fetch 107 of 108 files again. |
| Rebuild: the cutovers of 5 regions | **765 s** | The same 170 s | 643 / 765 / 765 s; the first took 617 | | | | | For the copies above | `eu` waited for those copies. |
| A write, until it is searchable in `au` | p50 406 ms, p99 1,573 | 135 ms: half of the link's round trip, and five local ones | At p50, in ms: acknowledgement 61, tick 21, WAN 148, apply 75, read point 4, probe 58 | Leader and follower: 20% | 15% | 1% | 20% | 44% | **Before the write was saved.** The acknowledgement has a p99 of 1,131 ms, and every later stage one under 260. Two of home's three gateways had 44 and 62% withheld. |
| A search in `eu` or `au` | p50 74 and 104 ms, p99 881 and 807 | 7 ms: three local round trips, and 1 ms of CPU time | Means in `eu`, in ms: 18 for a read point, and 43 for the shards, of which 6 in their queue | Gateways: 22% | 24% | 0% | 20% | 33% | **Slow machines,** by inference: one gateway in each region had about 40% withheld. |
| A search in `ap`, `us` or at home | p50 3.3, 27 and 28 s | The same | These regions answered 95%, 18% and 1% of their searches in time. | | | | | In the generators, whose delay has a p90 of 12.6 s over all regions | **Slow machines.** Two or three gateways of each had 37 to 62% withheld, and so had most generators in `us` and at home. |

The rebuild's limit counts this code's work, so the true one is lower: at [100 µs per document](rebuild-under-load.md#the-roofline) it is 67 s. The shares of the backfills' row cover the 480 s under load.
Overall, 141,000 of the 200,000 searches/s were answered, and 28,100 of the 30,000 writes/s were saved.

## Pushed further

These ran on the six new shards, for 30 s each, with no searches at home and the three machines still lost.

| offered beside 30,000 writes/s | searches/s | search p50, p99 | saved writes/s | lag in `au`: p50, p99 |
| --- | --- | --- | --- | --- |
| 180,000/s of the standard mix | 179,300 | 72 and 348 ms in `au`; 1.4 and 6.6 s in `us` | 21,300 | 274 ms, 7.6 s |
| 180,000/s of the marketplace mix | 99,300; the rest got 429 | 230 ms, 1.1 s | 20,800 | 426 ms, 7.7 s |

Under the marketplace mix, the index nodes were 81% busy and had 7% withheld, so that limit is the CPU time per search.

## The hard cases

1. **A paced feed stayed throttled** ([1310](bugs/1310-paced-feed-stays-throttled.md)). From 495 s of the main run on, and in both later runs, 30% or more of the writes got 429, although the regions kept up. Some others waited for 10 s, which is all of the p99 above.
   Without searches, the same feed had no refusal after 15 s. The limit for low priority was then 1,400 to 3,800/s, and the normal one 70,000. By inference, the feed had become low, and searches that queued kept it so.
2. **Copies fetch a rebuilt shard almost four times.** The index nodes copied about 830 GB up to the 90%, where the 78 copies have about 220 GB. They prefetch each commit, and the builder's merges replace its files.
3. **A rebuild's merges wait for disk space.** Of 20,757 samples of rebuild and merge threads, 30% waited in `DiskBudget`, and 27% for `CpuScheduler`. The disks had 24 GB, and 14 nodes paused their rebuild, for up to 10 s at a time.
4. **An overloaded region does not recover while its load lasts.** Home's gateways answered about 5,300 searches/s, nearly all after their generator's 30 s had passed. It is not known how much of that is the generator's own queue.
5. **The load's write limit oscillates,** and the leader starts and suspends parity on links whose only losses come from their cap.

## What stands in the way

No speed work followed. By the table, the first steps are to build a shard on all of its copies, which would use the idle nodes and remove the copies' tail, and then to steady the write limit.
Single requests mostly wait: at 45,000 searches/s, a search takes 0.56 ms in the search threads, and 61 ms in its gateway.

## Method, and mistakes

[`sample_host.py`](time-profile/sample_host.py) ran on every machine beside [`bin/host-driver`](internals/separate-machines.md), and [`summarize_hosts.py`](time-profile/summarize_hosts.py) made [hosts.txt](time-profile/hosts.txt).
[bench.txt](time-profile/bench.txt) has the three reports. The sampler's thread dumps, one per index node every 10 s, add an unmeasured cost.

```sh
driver bench load --listings 20000000 --shards 3 --replicas 3 --load-only
driver bench peak --listings 20000000 --shards 3 --skip-load --write-rate 30000 --search-rate 200000 --warm-up 40s \
  --duration 540s --rebuild-at 60s --rebuild-shards 6 --allow-failures --compare-ratio 0.002 --check-ratio 0.03
```

- **The load again ended before the cutovers,** so the last 285 s of the rebuild had idle machines. Under load it would have taken longer.
- **All three runs failed `max_lag`.** That check counts from a write's scheduled time, and the longest lags were waits for the acknowledgement. So these runs neither show nor refute the 3 s after a write is saved.
- **The last run failed `hit_query` 694 times in 120,639.** The rebuild had given descriptions the `english` analyzer, and that check compares whole words. The three hits that the report prints match by their stems, as `wezip` matches `wezipe`. The others were not examined.
