# One CPU scheduler per index node

2027-01-08. **Decision:** a cooperative scheduler with five work classes, on threads of normal priority. Everything for a
generation that does not serve yields every 0.25 ms, and is suspended while searches queue. Searches are shed by queueing delay.
The builders of a rebuild are spread over all nodes.

## The problem
On separate machines, `d27396d` held 45,000 searches/s and 30,000 writes/s with half of its index cores idle. During a local rebuild it
refused 17% of the searches, and their median rose from 27 to 266 ms. A queue of 4,000 reads that drains at 15,000 a second takes
exactly that long, so the queues were full. From the code, the controllers could not prevent it:

- An overload moved searches to nice 4, and the backfill's minimum share to nice 0.
- The new generation's live writes, its peer copies, and every flush and merge after its backfill were outside the limit.
- Only the queue's length refused a search.

## Controllers and constants
| before | constants | after | constants |
| --- | --- | --- | --- |
| `BulkCpuController` | 7 | `CpuScheduler` | 4 |
| `BulkExecutor` | 5 | `ReadQueue` | 6 |
| `StepExecutor` | 3 | | |
| `CpuHeadroom` | 2 | | |
| `LiveDelayMonitor` | 0 | | |
| `SearchWorkers` | 5 | | |
| Nice values | 2 | | |
| **6 classes** | **24** | **2 classes** | **10** |

Both have two pool sizes besides, and the scheduler has two intervals for its reports. The scheduler has no feedback loop and no estimate: each decision reads the tasks that are
runnable at that moment.

## Options
| option | verdict |
| --- | --- |
| Nice values | A woken thread waits for the slice of a niced one: p99 2.8 ms against 0.25 ([rebuild-speed.md](rebuild-speed.md)). |
| `SCHED_IDLE` | It has the best wake-up latency. But an unprivileged thread can never leave it, so a flush that runs at the cutover keeps it, and beside any busy process it gets 0.3% of a core while it holds locks. |
| **Yield points** (chosen) | `sched_yield` every 0.25 ms hands the core to any thread that the kernel has queued there, the network's and the collector's included. A task that has waited runs long enough for its minimum share. Code without a yield point runs at normal priority. |

A profile of `d27396d` on those machines ruled out memory: collections paused 3.6% of the time, and there was no I/O wait and almost no refault.
Tasks waited for a CPU 55% of the time although 1.3 of 8 cores were idle, and 1.3 cores went to the network's tunnels, outside the JVM.
The first scheduler counted only its own tasks, so it would have filled those cores too. For a while it also read the kernel's count of
runnable threads at each quantum, to leave an eighth of the CPUs idle. [That rule is deleted](#the-run-queue-rule-is-deleted).

The same profile had 4% of the node's samples in `madvise` and `load`, for pages that were all cached. `PageLoader` now stops after
10 s without a disk read by the process, and resumes within 0.5 s of one.

The first run of the scheduler there (`7a6343c`, the first 100 s of a rebuild) refused no search, where `d27396d` refused 162,089. Search p99
was 118 ms against 602, and lag p99.9 549 against 786. But background work got only 0.5 cores, beside up to 0.9 for the old generation's
merges. Its minimum was an eighth of a core per task, and a shard's live writes alone need more. The minimum is now a share of the node for each class.

**A feedback loop that the scheduler caused.** At first every merge of 32 MB or more yielded. On busy nodes a shard then grew to 35 to 44 segments,
against 14 to 19 on an idle one, which made searches more costly and left the merges still less: 3 to 5% of the searches were refused without any
rebuild. Only merges of 512 MB or more yield now.

**A wrong guess** went with that fix: 4 segments per tier from a floor of 16 MB. Merges then took 0.9 cores per node. [MergePolicyCost.java](MergePolicyCost.java) runs
Lucene's policy on one shard of that workload, with merges that take no time. It shows that the change bought no fewer segments, so it was reverted. Most
merging reclaims deletions. Allowing more of them is cheaper, but two generations would then not fit those disks.

| segments per tier, floor, deletions | documents merged per write | segments | GB |
| --- | --- | --- | --- |
| **8, 4 MB, 18.5%** (kept) | 2.18 | 12.9 | 5.55 |
| 6, 4 MB, 18.5% | 2.33 | 15.8 | 5.55 |
| 8, 16 MB, 18.5% | 2.39 | 12.0 | 5.56 |
| 4, 16 MB, 18.5% | 2.71 | 13.0 | 5.57 |
| 8, 16 MB, 25% | 1.85 | 13.6 | 5.95 |
| 8, 16 MB, 33% | 1.63 | 15.3 | 6.45 |

Peer copies of a building generation are paced too, and move chunks of 256 KB: an array of 1 MB is a humongous allocation in a 4 GB heap.

## One copy builds, and searches avoid it
One replica of each shard builds, and the others take its files before they follow the live stream. The builders are spread over all nodes.
[The alternative](cpu-scheduler-one-copy.patch) puts them all on one copy's nodes, which the relays then name as lagging, so that no search goes there.

[`pinned_region.py rebuild`](internals/pinned-region.md) on an otherwise idle machine: four index nodes of three cores, four copies of 700,000 listings, 14,000
searches/s and 3,000 writes/s, which is a third of the cores. Three runs each, alternately, at `421d15e`. The host withheld CPU in the first two runs of
the first column. No request failed.

| | spread | one copy |
| --- | --- | --- |
| Search p99 before, ms | 18.9, 11.8, 10.8 | 15.0, 11.5, 10.9 |
| In the rebuild's first 30 s | 146, 42.8, 40.5 | 13.6, 12.4, 12.8 |
| Lag p99.9, ms | 285, 182, 182 | 156, 148, 151 |
| Seconds until the cutover | 38.6, 32.4, 24.5 | 45.0, 42.2, 40.2 |

At this load the alternative seemed clearly gentler. The traffic ended 30 s into the rebuild, so only one run, the last of the first column, had its
cutover under load. The spread runs were worst in their first seconds, while the compiler took 0.5 cores for the rebuild's code. No scheduler
controls that, and `-XX:CICompilerCount=6`, which shortened the warm-up, made it worse.

**With traffic through the cutover, the alternative fails.** The same nodes had four cores each, 1.5 million listings, 20,000 searches/s and 5,000 writes/s,
which took 1.5 cores. Three runs each, alternately, at `c3035c89`, on a quiet machine:

| | spread | one copy |
| --- | --- | --- |
| Search p99 before, ms | 16.1, 12.3, 12.5 | 11.8, 11.9, 12.2 |
| Until the cutover | 25.1, 22.1, 26.0 | 289, 582, 350 |
| Refused searches | 0, 0, 0 | 163,261, 135,308, 152,309 |
| Lag p99.9, ms | 168, 167, 177 | 1,172, 1,008, 1,237 |
| Seconds until the cutover | 52.6, 39.1, 43.0 | 66.6, 71.1, 67.0 |

While it built, the alternative's worst seconds had a p99 of 13 to 30 ms. The refusals began when searches returned to the building node, which refused the first
of them, and lasted for 30 s. We infer that its compiled code and caches were cold. A gradual return might cure that, but at the regional peak a third more searches
would also cost the other copies 1.3 cores each, which they do not have. The builders stay spread.

## The roofline at the regional peak
Per index node of 8 cores, from the metrics of `c7907476`:

| | cores |
| --- | --- |
| Busy when searches queue for 70 ms. About 1.15 stay idle even then, also in `d27396d`; the cause is unknown. | 6.8 |
| The steady peak, with the tunnels, and what the host withholds | 5.3 + 0.25 |
| **Left for a rebuild** | **1.25** |
| Building 1.67 million listings, at about 90 µs | 150 core seconds, so 120 s at best |
| The live writes of a second generation | 0.8 |
| Its merges of 512 MB or more | 0.5 |

So the build fits, but copies that both follow the stream and merge can never catch up. A background merge of that size therefore sleeps while a background live step needs
the CPU. A copy then gains about half a second per second. That is arithmetic: the rule's own gain was not measured. A node that is used up to its limit cannot
keep its search p99 within 1.5 times the steady one, whatever the scheduler.

## The run queue rule is deleted
Without searches, home copied 33,000 listings/s per node before `86e4390`, with 1.2 idle cores. At `c7907476` it copied 9,500 to 21,000, with 2.4 to 2.75 idle.
One sample of a full run queue cost each of twelve tasks a sleep of eleven quanta, so by arithmetic a queue that is full a fifth of the time halves their speed at least.
The rule bought nothing that we saw: `7a6343c` refused no search without it. It applied only to a process that has every CPU, so pinned runs cannot show it, and
its share of that slowdown is inferred.

A second cause came in the same minutes: the [heap budget](resource-budgets.md) shrank the backfill buffers of a node with three roles from about 820 to 490 MB. In single runs on a busy machine,
four backfills of 500,000 listings took 87 s with a heap of 2.4 GB, and 65 s with 4 GB. Their merges took 56 core seconds against 10. That is unchanged.
Running two backfills at a time would double their buffers.

## At half load the target is missed
The workload above took half of three cores. In four runs without much stolen CPU, search p99 rose from 13 or 14 ms to 81, 127, 134 and 82, and the third refused 120 searches. Lag p99.9 stayed under 250 ms,
and the cutover came after 53 to 60 s. In two more runs the host withheld CPU, and the nodes were 64 and 83% busy before the rebuild. They refused 36,303 and 47,538 searches, and
cut over only after the traffic.

The tail comes from the rebuild's first 20 s and from the cutover; between them the worst seconds had 14 to 49 ms. In the first 30 s, background work was suspended for
up to a quarter of the time and got under 0.4 cores, so yielding more would not help. The compiler, which no work class covers, took 0.45 cores over the rebuild, against 0.25 before.
Our guess is that the scan and the new layout invalidate compiled search code, which then queues behind the rebuild's. A second rebuild in the same process would test that.

## The first whole rebuild failed
On separate machines (`3b948bb`), a local rebuild from 6 to 12 shards did not cut over in 590 s, filled disks of 25 GB, and stayed stuck after the load had ended.
The region was already refusing searches before it. The logs and metrics showed four causes:

| observation | change |
| --- | --- |
| Builders took from 33 to 540 s. Meanwhile the copies of finished shards indexed live writes on the same nodes, with the CPU of the same class. | A copy only takes its peer's files until every shard is built. |
| A backfill deferred its merges and ended with 500 to 800 files. All four copies then did those merges, and took up to three minutes to reach the read point. | A backfill merges while it runs. |
| A pause for disk space deleted a copy's files, which ended the pause, and the copy began again. | A paused or timed-out copy keeps its complete files. |
| Idle shards of 5.1 GB took up to 8.2. Only a flush opened a merged segment, and only a new tick caused a commit, so the inputs stayed. | A shard opens and commits the same tick again after a merge. Locally, a shard fell from 124 to 65 MB within 20 s after a load. |

In the next run (`e680de16`, still with 4 segments per tier) every disk kept 4 GB free, and about 0.01% of the searches were refused. But the builders took 370 to 620 s.
They had 0.3 to 0.85 cores, because searches queued for 5 to 50 ms on average, and over half of that went to merges. A backfill therefore has 16 segments per tier.
The table has the simulated merges per document, and the segments at the end. The ten minutes of the target had not been met when this was written.

| documents per flush | 4 per tier | 8 | 16 |
| --- | --- | --- | --- |
| 25,000 | 2.36; 10 | 1.49; 10 | 1.29; 16 |
| 45,000 | 1.41; 10 | 1.25; 11 | 0.73; 16 |
| 90,000 | 1.22; 8 | 0.79; 8 | 0.42; 14 |
