# Five regions on two cores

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
