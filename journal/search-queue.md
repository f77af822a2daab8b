# Refused searches beside idle cores

2027-01-09. **Decision:** search workers start by the expected duration of the queued reads, and connections inside a region use Reno. The mean queueing delay fell from 2.5 to 1.1 ms.
**The refusals of [cluster-cost.md](cluster-cost.md) were not reproduced on a warm node, and their cause is not proven.**

## The problem

At 5,000 searches/s, runs refused up to a quarter of the searches at a median latency of 160 ms, while the search threads used 2 to 5 of 32 cores.

## What was ruled out

| guess | observation |
| --- | --- |
| A bound of the queue, or a lock | An overloaded index node on three pinned cores left 1 to 3% of them idle, and a wall-clock profile showed no worker that waited for a lock. |
| One connection or I/O thread | One gateway with one connection to one index node answered 9,800 searches/s with TLS. |
| The layout of those runs | The six runs below refused no search after their warm-up. They have a quarter of the listings. |

The same symptom appeared once on those three cores, when writes began and the rate rose from 1,500 to 4,000 searches/s: for 45 s, the node refused 14 to 55% at a median of 120 to 190 ms.
It then served 5,000/s. We infer that the JIT compiler was the limit. In the original runs, the host also withheld 287 to 2,911 s of CPU time, against 2 to 119 s in the shorter runs below.

## Changes

- **Workers.** A further worker had started for each eight queued reads, or after a check every 2 ms. That suited reads of 100 µs. One now starts when a new read is expected to wait
  for 0.3 ms, by the mean duration of recent reads. Results wait up to 1 ms for each other while two more reads run.
- **Congestion control.** These hosts default to BBR, which closes its window to four packets every 10 s. Only the live lane had avoided it. All lanes inside a region but the bulk lane now do.
  That change's own gain was not measured.

## Measurement

The layout of cluster-cost.md on an otherwise idle machine with 32 cores: 1 million listings, 20,000 writes/s, 30 s of warm-up, and 12 s of 5,000 marketplace searches/s. Three alternating runs.
The second commit also has [read groups](search-fixed-cost.md), which one index node does not use. Three runs include the pause of a thread dump.

| | `25b704aa` | `27459254` |
| --- | --- | --- |
| Mean queueing delay, ms | 3.21, 2.47, 1.89 | 0.84, 1.09, 1.10 |
| Mean execution, ms | 0.57, 0.55, 0.52 | 0.49, 0.51, 0.52 |
| Latency, p50, ms | 11.1, 10.9, 10.8 | 10.3, 10.1, 10.4 |
| ... p99 | 128, 52, 31 | 29, 35, 35 |
| Failed requests after the warm-up | 0, 0, 0 | 0, 0, 0 |
| Failed requests in the warm-up | 223, 2,236, 9,180 | 19,369, 11,806, 2,654 |

The first run's processes had also loaded the data; all others had just restarted. **The warm-up may have become worse.** More workers could take CPU from the compiler, which was not tested.
The index node paused for about 14 ms once or twice a second, so collections are a large part of the remaining tail.
