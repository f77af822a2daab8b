# A local rebuild from partitions

2027-01-10. **Decision:** every node of the serving generation builds hash ranges of the new shards from one of its own snapshots, in
[one pass](one-pass-builder.md). Each new replica fetches these *partitions* once, joins them by hard links, and replays the log. The partitions need no common tick.
[The rules](internals/rebuilds.md#partitions) have the timeouts.

## The problem
On 12 index nodes with 20 million listings, at 22,000 searches/s and 30,000 writes/s, a rebuild from 3 to 6 shards took 481 s. The idle cores allow about 40.

| evidence | cause |
| --- | --- |
| Six nodes indexed for 365 s, and six built nothing. | One replica ran each shard's backfill. |
| Copies fetched 170 GB for 48, and one disk filled. | They prefetched every intermediate commit, whose segments merges then replaced. |
| After the cutover, 43% of the searches were refused for 95 s. | Two shards had switched with about 2,000 files each. |

## Which tick to pin
The first design had every old replica commit and keep the tick at which the generation begins. It was dropped before it was built.

| | one tick for the region | each partition's own tick |
| --- | --- | --- |
| Agreement | No replica may skip the tick. One that restarts or is copied lacks it, and a shard without it needs a second round of agreement. | None. Any current snapshot will do. |
| Files that merges have replaced | Kept until the last partition is built | Kept for one build, and only on its node |
| Replay | Every write since the start | Each range's writes since its own build began |
| The assembled commit | An ordinary exact one | Exact only after the newest partition's tick, so it stores each range's position (`RangeMark`) |

The last row is the whole cost: a filter of 25 lines in the replay, and one check that Spin found necessary. If home loses the end of its history between the oldest
and the newest partition, the commit's own position does not show it. So each mark has its epoch, which the replica compares with the region's history and with the replayed one.

A build reads an open snapshot, not a commit. It thus starts without waiting for the next commit, and does not index the buffered documents again.

## Who assigns
| option | verdict |
| --- | --- |
| A fixed list of partitions in the catalog, which builders rank by a hash | Home does not know the sizes or the cores. Builders would have to learn from each other what is built, and from the replicas what is still needed. |
| Every replica asks the same builder, chosen by a hash | Their views differ after a failure, so each repeats other work. |
| **The first collecting replica of each shard assigns whatever range is missing** | It needs one request and no state: a successor reads the same reports. Any disjoint ranges will do, so two assigners cost only duplicate work. |

The request also is the lease. A builder deletes what no replica has lacked for 30 s, and cancels such a build, which ends the slower of two repeats.

Two corrections came from reading the planner against 3 to 6 shards on 12 nodes:
- The assigners of two new shards see the same idle nodes at the same moment, and would both take the first two of four. Ties now go by the range's position in the old shard.
- Nodes learn of the rebuild some 100 ms apart, and the first would have got all of the work. The assigner waits up to 2 s for the others.

Each segment costs a search 15 to 20 µs, so an old shard is divided only into as many partitions as keep its nodes busy, with four threads each.

## Measured
From 3 to 6 shards with another analyzer for `description`, in alternating runs. **It has not run at the regional peak.**

`pinned_region.py` on one idle machine with 32 cores: 12 index nodes of two cores, four copies, 1.8 million listings, 5,000 writes/s and 3,000 searches/s.
The warm-up of 18 s was too short: the JIT compiler took 0.6 to 0.9 of each node's two cores, and the load ended 36 s into each rebuild.

| | 0.5.0 | partitions |
| --- | --- | --- |
| The rebuild, s | 80.8, 65.7, 59.3 | 40.8, 40.0, 51.6 |
| Search p99 before it, ms | 2,359, 399, 102 | 453, 176, 189 |
| Search p99 during it, ms | 1,516, 249, 134 | 389, 233, 208 |
| Refused searches | 102, 0, 0 | 326, 0, 0 |
| Builds started, for 12 partitions | | 17, 14, 17 |

In the second run, half of the partitions were built after 21 s and the last after 35, and the last replica was current 3.4 s later. So the slowest build decides, and the two to five
repeats do not end it early. They begin after twice the median, and before a first result after twice an assumed 50 µs per document, which these cold JVMs exceeded.
Next: repeat by a build's own rate of progress, and divide its range among the idle nodes.

Three nodes with three copies of 240,000 listings, on four shared cores with cold JVMs:

| | 0.5.0 | partitions |
| --- | --- | --- |
| CPU time of the class `background`, s | 44, 51, 42 | 29, 27, 32 |
| Bytes that copies fetched, GB | 2.12, 2.38, 2.09 | 0.64, 0.64, 0.64 |

## The model
`models/partitions.pml` holds with three records and two faults (13.7 million states), and with two replicas. It fails without any one of its eight rules.
Its first version gave each builder a position of its own, and did not end within 200 s. A builder that pins any position covers more, in 311,000 states.

## What stays
A rebuild from home, and a catch-up after a gap, still run on one replica, whose peers prefetch its commits and take over. Without that, a lost node would cost hours of WAN transfer.
A cluster with a node of 0.5.0 rebuilds from home, because the scan of a replica for another node's backfill is gone.

## Disk space
The leader refuses a start by the size of the old shards, which is only an estimate: a rebuild that drops fields may be the way to free a disk. So `ignore_disk_space` overrides it.
It counts only the new replicas. With the partitions that a node builds for others, 12 nodes and four copies need up to 1.35 times as much (calculated), but those
are deleted once they are fetched. A node checks each build and fetch before it begins, and waits instead of filling the disk.

## A drain during a pause
Simulation seed 914 of `141fa9ce` never drained a node. Its replica of a paused rebuild had moved, and a moved replica stays until its new holders have the shard, which they do not restore during a pause.
Such a replica is now deleted at once, and its work may be repeated after the pause. Copying it instead would not help one that is unfinished. Only that seed has tested the fix.
