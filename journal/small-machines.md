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
