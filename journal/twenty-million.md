# The first runs with 20 million listings

2027-01-06. **Outcome:** these runs led to [rebuild-speed.md](rebuild-speed.md), [heap-budget.md](heap-budget.md),
[search-peak.md](search-peak.md) and [write-latency.md](write-latency.md). [Performance](../docs/performance.md) has the current figures. `baseline` is commit `4b18d80`.

## Why
Every earlier run on separate machines had 2 million listings. Tuning on one machine had left us expecting that a rebuild's CPU would
be the first limit at full size, and that steady load would look the same. The rig is that of `docs/performance.md` at `d27396d`. Its farthest region has six
4-core index nodes in place of three of 8 cores, because two generations of four shards do not fit one 24 GiB disk. That choice cost
more than we expected: each node pays half a core for its tunnel, and one merge takes a quarter of it.

## Steady load, in order
Each row is one run on the same machines, so differences of a few percent mean nothing.

| commit | lag p50, p99.9 | acknowledgement p50, p99 | search p99 | what happened |
| --- | --- | --- | --- | --- |
| `97da364`, 100 s | 251, 449 (537 in a region with a busy host) | 26, 72 | 42 | No large merge fell into the run. |
| `baseline`, 180 s, on the data of the row above | 692, 1,720 | 41, 120 | 573 | It served 2,717 of 4,500 searches/s. |
| `c5be548`, 240 s | 233, 889 | 20, 52 | 1,065 | p50 was 221 and search p99 about 44, until all twelve replicas began to rewrite their one 4.4 GB segment together. |
| `c5be548`, 45 s, after those merges | 228, 420 | 19, 32 | 127 | |
| `f1c57bd`, 180 s, just after a rebuild | 245, 610 | 21, 48 | 90 | Merges are capped ([rebuild-speed.md](rebuild-speed.md)). One stall at home. |

The first row would have been a pleasant result to stop at, and it was luck: a run of 100 s is shorter than the merge cycle. Search
p99 has doubled since that row and we do not know why. More segments after the rebuild, 50 ms ticks and a busier host under one gateway
are the candidates.

The stall of the last row was no collection: the leader's longest pause was 40 ms. It began in the second in which a 20 s compaction ended. RocksDB
then took 550 ms to start the next one, and the leader's I/O wait rose from 0.1 to 0.8 cores. We guessed that deleting the compaction's input files
holds up the Raft log's fsync. A probe on another machine did not support that: while it deleted 1.5 GB at once, the longest fsync took 8, 7 and 14 ms,
against 7, 9 and 6 with paced deletions. So we changed nothing; [write-stalls.md](write-stalls.md) continues this.

A thread at 99% in `top -H` on every node cost us five minutes. That `top` reports the whole process on the main thread's line.

## The write ceiling
| commit | saved writes/s of 100,000 | the leader's 8 cores |
| --- | --- | --- |
| `97da364` | 65,000 to 75,000 | 6.2 in the process, 0.7 idle |
| `c5be548` | 62,000 to 88,000 | 4.9 in the process, 1.7 idle: too few slices in flight ([write-latency.md](write-latency.md)) |
| `a03c0e2`, regions fed by followers | 100,000 for 15 s, then 83,000 to 93,000 | 5.6 in the process, 1.3 idle. The farthest region's index nodes had 0.3 to 0.8 of 4 cores idle, and flow control's limit dipped to the write rate. |

The last row has two near limits, so more index cores alone may not reach 100,000. The switch's own gain was not measured.

## Overload
On `97da364`, 11,000 searches/s on those 24 cores gave 5,200/s of goodput, pushed lag past 3 s, and made flow control delay all writers.
[search-peak.md](search-peak.md) has the changes. The overload has not been repeated on separate machines.

## Rebuilds
| commit | from home, documents/s | the region with searches |
| --- | --- | --- |
| `97da364`, aborted after 180 s | 26,000 to 38,000, at 85 to 95% CPU in every region | 40% of the run's searches refused; lag up to 5.7 s |
| `6f91595` | 128,000 at home; elsewhere the link's 33,000 to 38,000 | 14% refused; lag up to 4.0 s; then its disks filled |

Halving the CPU per document moved the limit to the link, and did little for the searching region. Its trouble was memory, which no profile of CPU
showed: the collector ran out of heap with three quarters of it garbage, and the page cache refaulted 80 GB, because the disks'
readahead was 8 MB. [heap-budget.md](heap-budget.md) has both. The disks filled because a backfill did not merge, so the new generation also held
ten minutes of overwritten documents. We finished that rebuild by lowering the region to one copy.

During the local rebuild we raised the copies again before that region had finished, which delayed its cutover by two minutes. Its time is
therefore that of the last backfill, from the node's log.

## The outage
The cut region was current 250 s after 900 s of outage. To save time we ran this beside a fault campaign, on another cluster in the same
regions, with the links widened by that cluster's 75 Mbit/s. Each time that cluster was *loaded*, though, it filled the links, and this one's lag
reached 9 to 19 s with refused writes: once in the warm-up, and once two minutes after the catch-up. From 50 to 1,280 s no request failed,
and the connected regions stayed under 1.5 s. The cut also began 9 s before `bench` expected it, which that run reports as violations. The first 50 s show
a real weakness: after a restart of all nodes, the searching region needed two minutes under load to work off its backlog.

The 360 s for a link of 200 Mbit/s scales the last 175 s by the ratio of the spare rates, 204 to 129 Mbit/s.

## Not done
Round trips doubled, 0.1% loss at an MTU of 1,500, the rebuild again after [heap-budget.md](heap-budget.md), and `baseline` through an outage. No figure here has
three alternating runs.

## Mistakes of method
- A wait for a progress line that never came held the machines for seven idle minutes.
- `baseline` opened data that a later commit had written, after an overload and an aborted rebuild. That saved a load, and may have cost it some speed.
- The first run with faults used two gateways for 4,500 searches/s, which doubled search latency before any fault.
