# Status of the targets

2027-01-10. **No target is met, because nothing of 0.6.0 has run on separate machines.** The figures of 0.5.0 are from [its time table](time-profile-0.5.0.md), or from the same machine where a row gives both.

| | target | 0.5.0 | now | what is missing |
| --- | --- | --- | --- | --- |
| T40 | The whole job on 640 cores | 99,300 searches/s on 720 | Not run | |
| T41 | Lag 170 and 270 ms at p50 and p99.9; acknowledgements 15 and 50 at p50 and p99 | 233 to 240, and 373 to 438; 66 to 73, and 159 to 174 | [173 to 175, and 229 to 281; 13, and 40 to 60](tick-interval.md#ticks-of-20-ms-under-load), on one machine with 2,000 searches/s | The regional peak, and what 20 ms ticks cost its searches. Beside a distant writer of hot ids, [210 and 348 ms](lease-renewals.md#what-remains) in a simulation. |
| T42 | Maximum lag 0.8 s at one fault | 1.86 s for the leader. A slow index node adds 45 ms at p50. | A slow index node [adds up to 4 ms](late-replica.md). | The early election and a warm successor, a slow source relay, a restarted node's share, and hedges are unchanged. |
| T43 | 90% of the capacity is answered, at a p99 of 100 ms | A gateway answers nothing. | Index nodes [shed by delay and cost](node-resources.md): 100% at a p99 of 61 to 67 ms, in a simulation. `bench` [shows the gateway's collapse](bench-overload.md). | Gateways, home and API keys. On real, cold nodes the p99 was 118, 638 and 821 ms, against 380 to 407. **Near saturation they [refuse more than 0.5.0](node-resources.md#a-regression-near-saturation):** 36 and 7% against 8 and 0%. |
| T44 | A local rebuild in 90 s | 481 s; 94 to 108 µs per listing; 59 to 81 s for 1.8 million | [24 to 31 µs](one-pass-builder.md); [40 to 52 s](pinned-rebuild.md#measured); copies fetch 0.3 times the bytes. [20 million on three nodes](generated-store.md#20-million-on-one-machine) took 189 s. | The regional peak. Builds use few threads, and repeats do not shorten the tail. Chunks from home do not use the builder. |
| T45 | A catch-up in a quarter of the time | 128 s | An empty shard gets no tombstones. Not measured. | All else |
| T46 | Half the CPU time per search | 1.42 ms | [1.25 to 1.48 times as fast](search-operators.md) in reduced shards of 20 million, without fetching. Under heavy deletions, scored text is 0.9 times as fast. | **The trial missed its gate:** 2.38 and 1.25 times for `facets` and `text_and`, instead of 3.3 and 1.8, at 40 million instead of 80. |
| T47 | Half, in 72 shards | 4.87 to 4.92 ms | [4.36 to 4.59 ms](search-fan-out.md), at 5 million | No fixed cost is large. One large shard per node is not built. |
| T48 | 400 million listings | Never run | The [generated store](generated-store.md) has run with 20 million. | The run. Generating takes a calculated 8 minutes on three log nodes. |
| T49 | Beside Kafka and OpenSearch; an idle cluster | | Not run | Idle costs are unchanged. |

## Losses and wrong answers

| bug | in a release | status |
| --- | --- | --- |
| [1900](bugs/1900-expired-write-without-epoll.md), a loss: an expired write under NIO | Yes | Fixed, and tried by a tester |
| [1901](bugs/1901-lease-after-disconnect.md), a loss: a write that was abandoned before its transmission | Yes | Fixed, and tried by a tester, but not in a mixed cluster |
| [2000](bugs/2000-linked-segment-shares-caches.md), a wrong answer after a rebuild by hard links | No | Fixed, and tried by a tester |
| 1562, 1590, 1591, 1602 | Yes | Fixed, without a tester |
| 501, 923, 1290, 1721 | Yes | Partly fixed, without a tester; [open](bugs/README.md#status) |

The three seeds that violated I8 were errors of the checker, which [a second reader confirmed](test-changes.md).

## Tests

- All six planted defects now fail a unit test. Leaked buffers, native-memory leases and the confinement of seven classes are checked.
- `bin/test --quick` exists. Its only whole run took 15 minutes on four busy cores, so five minutes on eight are not shown.
- `BatchJobSimulationTest` [passes only by its seed](admission-classes.md#the-controller-on-other-seeds), and one of its limits has no margin. Any change of timing can make it fail.
- `ReplicatedLogTest.handsOverWhileAReadOfItsStateHangs` failed once at a load of 200 on 32 cores. The cause is not known.
- No second reader has judged the last changes of `ResponseComparison`, `StoredClusterIT`, `ShardEquivalenceTest` and `TextOperatorTest`.
- 34 scripts are ported. Of the nine classes that account for memory, eight remain as rules on top of one account. No tester has tried `NodeResources` or the search operators on real processes.

## Next, in order

1. Find why cold index nodes refuse more searches than in 0.5.0, and do so in bursts below their capacity.
2. Decide how a distant write to a hot id ends. Every way to spare home's writers [changes what a client sees](lease-renewals.md#what-remains).
3. Overload at gateways and home, and the low-priority controller.
4. Builds: more threads per node, dividing a slow range, and chunks from home.
5. The regional peak, with a new time table. `rebuild.cpu_ratio` can bring back [820](bugs/820-rebuild-causes-refusals.md) there.
6. Large shards, the catch-up, the leader's failover and the idle cost.
7. Kafka, continuous backups, scoped keys, and releasing the space of deleted documents. None is begun.
8. The manual is longer than that of 0.5.0, and `docs/sizing.md` is unchanged.
