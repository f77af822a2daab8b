# Five regions on two cores

2027-01-06. **Decision:** on four cores or fewer, a local cluster uses `timer_scale: 5` and the first compiler tier, and below 12 cores
the demo does so too and shares one JVM. [cpu-scheduler.md](cpu-scheduler.md) supersedes the priorities of bulk work on an index node.

## The problem

The demo and the tests must run on two cores. The first complete build started a cluster of two regions in about 10 s on 32 cores. With five regions (15 nodes and the WAN emulator) pinned to two cores by `taskset`, it took four minutes to turn green, and the idle cluster then used both cores fully. In another run no leader was elected in the 100 s that we watched.

All numbers here are single runs on a shared virtual machine whose other 30 cores were busy, so they are probably worse than on a dedicated one.

## The cause

Our first guess was one hot spot, such as serialization. The profile of an idle node was flat: apart from context switches, no symbol had 5% of the samples. A thread's wake-up cost about 200 µs, presumably because 16 JVMs evict each other's code and data from the caches. Only fewer wake-ups could help.

Counting frames by type showed about 700 a second from each idle node at the default intervals: 400 pings and pongs, 110 polls of channel sources, and the rest reports, probes and exchanges. There was also a feedback loop: when no log node has answered for 250 ms, a relay also polls all 12 relays of the other regions, so a starved cluster sent more than a healthy one.

## What we tried

Each row includes those above it.

| change | time to green | idle cores |
| --- | --- | --- |
| None (serial collector, no optimizing compiler, heartbeat timeouts of 750 ms and 1 s) | 240 s | 2, saturated |
| Periodic timers aligned to shared wake-ups; no heartbeats to remote relays; longer heartbeat timeouts | not within 100 s | 2, saturated |
| `timer_scale: 5` on every poll interval and liveness timeout | 53 s | 1.4 to 1.6 |
| Idle connections ping every 20 s instead of every second | 52 s | 1.2 |

We rejected slowing the event loop's clock as a whole, which would have needed no change to any protocol class: `lag_ms` is measured on that clock, and would no longer be an upper bound.

## What remains

Of the 1.2 cores, about 0.4 were Raft's: every probe of the commit position needs a barrier entry. Of the first 58 CPU seconds of the start, 27 were the main threads', which mostly load classes, and 13 the compiler's. A class-data archive should shorten that, but needs a training run after each build, and was not tried.

## A cold cluster on five cores

An audit of six nodes on five cores once saw 4.4 s of lag in its first seconds (`audit.md`). The same cluster was given 200
writes/s and 120 searches/s for 15 s as soon as it was green. Other work shared the cores, at a load of 95 to 185 on 32, so
the lags are far worse than on a dedicated machine and only their order means much. Three runs each, alternating:

| nodes' compilers | CPU seconds of the start | of the load and traffic | of those, compiling | lag p50, ms | maximum |
| --- | --- | --- | --- | --- | --- |
| Default | 73, 82, 109 | 107, 106, 118 | 38, 40, 43 | 471, 391, 455 | 3,047, 1,368, 1,499 |
| First tier only | 44, 38, 48 | 86, 85, 88 | 8, 9, 10 | 260, 264, 270 | 967, 791, 1,245 |
| Optimizing compiler at nice 19 | 73, 112, 117 | 100, 123, 115 | 33, 37, 33 | 363, 684, 913 | 1,483, 6,193, 6,554 |

A first run with the defaults, at a load of about 25, had a maximum of 934 ms, spread over all stages of the pipeline.

The cores are saturated and over a third of the time goes to compiling; nothing pointed at a protocol. Lowering the
compiler's priority made it worse, perhaps because other threads wait for locks that it holds. The first tier alone is the
remedy for a short-lived cluster: `TIDEMARK_JAVA_OPTS=-XX:TieredStopAtLevel=1`. It stays the default only up to four cores,
because local clusters on five or more are also used for benchmarks. Six JVMs on five cores can therefore still exceed 3 s
while they are cold.

## The demo on two cores

From a fresh clone under `taskset -c 0,1`, the demo saturated both cores at 50 writes/s, failed requests, and its rebuild
stood at 0 documents/s for over 30 s. The machine's other 30 cores had a load of 70 to 175 during everything below, and the
rows are single runs, so only large differences mean anything. The stage is when the demo printed it.

| configuration | CPU seconds until green | green at | traffic at | worst lag shown | rebuild |
| --- | --- | --- | --- | --- | --- |
| 16 JVMs, 5,000 listings | 134 | 69 s | 98 s | 21 s, 130 failed requests | not done when stopped |
| With transparent huge pages, and the driver without the optimizing compiler | 128 | 67 s | 82 s | 14 s | not done when stopped |
| With an AOT cache instead of huge pages | 77 | 40 s | 66 s | over 3 s; still saturated | not done when stopped |
| No cache; 12 nodes in one JVM | 32 | 18 s | 28 s | 4.1 s | not done after 56 s |
| And 2,000 listings, 250 ms ticks, 30 s commits | 29 | 18 s | 21 s | 4.2 s | 55 s |
| And bulk work's guaranteed share at normal priority | | | 19 s | 1.6 s | 23 s |

**The cost is per JVM.** Each one loads 8,400 classes, interprets and compiles the same methods, and evicts the others'
code: a thread used about 400 µs of CPU each time it was scheduled, and the profile was flat, with 65% in Java code. An AOT
cache removes only the loading. It also needs a training run and 8 s to assemble after every build, and JDK 25 refused a
cache that was made without `--add-modules=jdk.incubator.vector` when that option was given. It is not used. Sharing a JVM
removes all three costs, and the nodes still talk over TCP and the WAN emulator. The farthest region keeps its processes, so
that the demo's `local kill` line works. `local up` and the tests never share one, because they kill any node.

**The stall was a bug.** Our guess was the link's pacing, since a starved process looks like a queue. Logging every chunk
showed that the limit stayed at its initial 1 MB/s. Instead home took 5 to 10 s to answer a chunk, and indexing one of 577
documents took up to 12.7 s. Both ran at nice 9, which yields 13% of what *each* normal thread gets: beside ten runnable
threads that is about 1% of a core, not the tenth of I7. `BulkExecutor` already limits CPU time, so it now uses threads of
normal priority while the limit is the guaranteed share, and low priority only for more. A log node keeps one scan thread
at normal priority. What this costs searches during a rebuild on dedicated nodes was not measured.

**Closing a mapped file stops every thread.** Thread dumps during the rebuild showed the indexing threads mostly in
`ScopedMemoryAccess.closeScope0`, a handshake with all threads of the JVM (490 here), and `/proc` showed one pool with
30,000 context switches a second. A flush of `IndexWriter` closes at least three such files, two of them temporary.
Fewer commits avoid most of it in the demo. Reading small temporary files without a mapping was not tried.

With 30 writes/s as the default, three runs from one fresh clone had traffic after 18 to 21 s (plus 10 s for the first
build), rebuilt in 23, 17 and 21 s, and had shown the outage 73 to 80 s after the start. No request failed. The displayed
`lag_ms` of connected regions had medians of 579, 563 and 567 ms, and maxima of 2,560, 1,303 and 1,441 ms.

## The tests on two cores

The unit tests and linters take 10 to 11 minutes, and the tests on real processes about 55. The first runs found:

- `bench` sends 100 probes a second to each region, which overloads six nodes on two cores: acknowledgements took up to
  18 s. `ToolCommandsIT` allows that, but `--kill leader` failed when the gateway named no leader, and the report had no WAN
  bytes when the samples timed out. Both now retry. The test's load is unchanged.
- A race in the leader's handover ([membership.md](membership.md)), and an outdated set-up in `VerifyIT`
  ([test-changes.md](test-changes.md)). Neither depends on the core count.
- A log node that did not halt, after a Raft server that did not close ([disk-faults.md](disk-faults.md)).

`DelayedDeliveryIT`, which once measured 4.6 s here, passed its 3 s limit in both runs. We did not find out which change did that.

## The demo on six cores

2027-01-08. With its defaults on six pinned cores of a shared machine, the demo ran 15 JVMs that kept all six busy. It loaded 300 listings/s, and
failed after four minutes when a request timed out during its rebuild. Only four cores or fewer had the shared JVM. The demo now uses it below
12 cores. That bound is an estimate, and the shared JVM has not been run on 5 to 11 cores.
