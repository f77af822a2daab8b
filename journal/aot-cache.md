# The JDK's ahead-of-time cache

2027-01-08. **Decision:** not used. It saves 2 s of a start, does not lower the lag of a cold cluster, and replaces no warm-up.

## The problem
A cold process is the slowest state of a node, and several mechanisms exist to warm one. An earlier trial of the cache
([small-machines.md](small-machines.md)) looked at the start. JDK 25's cache also holds method profiles, so the hope was that hot methods would be
compiled before the first requests.

## The trial
One node with all roles was trained with `-XX:AOTCacheOutput`, for 30 s of `bench`. The cache had 95 MB. Two local regions, six JVMs on ten pinned
cores, then got 600 writes/s and 150 searches/s for 15 s from the moment that they were green. Three runs each, alternately. The machine's other
cores were saturated, which slowed these too.

| | without | with `-XX:AOTCache` |
| --- | --- | --- |
| Seconds until green | 13.3, 14.1, 15.1 | 11.3, 11.7, 13.3 |
| CPU seconds until green | 91, 101, 108 | 73, 76, 83 |
| CPU seconds of the traffic | 173, 178, 185 | 172, 174, 174 |
| Lag p50, ms | 387, 430, 510 | 338, 360, 268 |
| Lag p99.9, ms | 3,752, 2,703, 2,015 | 3,031, 3,654, 2,916 |

The cache holds no machine code, so the same methods are still compiled, and the traffic costs the same. With `--add-modules=jdk.incubator.vector`, the
JVM also reports that the cache lacks the module graph.

It would have to be trained for each build and each JDK on the hosts, since the tarball has no JDK. `WarmUp` and `LeaderWarmUp` load classes in about
a second without that, and `ShadowLeader`, the gateway's probes and the search cache's warming do what it cannot.
