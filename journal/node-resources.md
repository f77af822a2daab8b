# One owner of a node's threads, memory and load state

2027-01-10. **Decision:** `NodeResources` owns them, and every role gets it in its `RoleContext`. Its policies own no thread, so the
simulation runs them on virtual time. A rebuild has a guaranteed share of the cores. Searches are shed by delay and by cost.

## The problem
- `IndexRole` connected the scheduler, the storage and the searches through eight setters. Four defects that were planted there, or in
  the use of those parts, passed every unit test.
- Nine classes counted memory, five of them with a counter or a queue of their own. None exported its waits.
- The simulation had no scheduler and no read queue, so no seed could overload a region.
- One FIFO queue shed by age at 200 ms. Answers in an overload took about 190 ms, and 2% of facet searches got 24% of the cheap ones refused.

## The structure

| part | job |
| --- | --- |
| `CpuScheduler`, `CpuShare` | After each quantum, tells a task to continue, yield or sleep |
| `ReadQueue`, `FairQueue`, `ReadCosts`, `DelayLimit` | Starts workers, orders reads, and sheds them |
| `NodeMemory`, `MemoryAccount`, `MemoryReservation` | One account per pool: its bytes, its waiters, its metrics |
| `ThreadResources`, `CurrentTask` | Runs those on threads |
| `SimulatedResources`, `SimulatedCpu` | Runs them on modelled cores, with a round-robin kernel and 3 ms slices |

**Yielding stayed a static call,** `CurrentTask.yieldCpu`. Two of its callers are codecs that Lucene instantiates, and the others are sorts
and hash tables several constructors below their task. It now finds the task of the calling thread, not a scheduler, as `Thread.interrupted`
does. What the planted defect needed was a test that observes the quanta.

**Memory.** `LargeReadPermits` is gone. `RequestBudget`, `FetchBudget`, `OversizedBuffers`, `MemoryBudget` and `VectorIndexes` lost their counters
and queues, and keep only their rules for how much to reserve. `BulkMemory`, `OperationLimits` and `BackfillLimits` only compute sizes, and
`HeapPressure` reads the collector, so an account cannot replace them. The first account had a timer that refused every wait of 5 s. That would
have failed one `_msearch` of large reads on an idle node, so now each arrival applies the read queue's rule, and there is no timer.

**Threads.** `Threads` creates the platform threads, which a test enforces. The pools of the gateway, the relay and the store still belong to
their components: they must not queue behind other work, and a scheduled task costs two system calls. Virtual threads are not covered.

## The rebuild's share
0.5.0 gave a rebuild 1/32 of the cores for two minutes of queued searches, then an eighth, and paused it before refusals
([bug 820](bugs/820-rebuild-causes-refusals.md)). That protects searches, but no rebuild time can be promised. `rebuild.cpu_ratio` replaces the
timer and the pause. **The cost:** a node whose searches and writes need more than the rest refuses searches, until the operator lowers it.
Large merges keep a sixteenth, because they make searches cheaper.

A sleep of a computed length does not keep a share, because the kernel also deschedules a task within its quantum. So `CpuShare` integrates the
CPU time that a priority lacks: with a deficit its tasks only yield, and with a large one they keep their cores. A backlog of reads also
leaves the whole cores of that share without a worker.

[ShareExperiment](node-resources/ShareExperiment.java) runs three busy rebuild tasks beside reads of 1 ms, on three cores that also run its generator.
Two runs, as shares of the cores:

| `rebuild.cpu_ratio` | offered reads | rebuild | answered reads | their p99 |
| --- | --- | --- | --- | --- |
| 0.25 | 0.3 | 0.58, 0.59 | 0.30 | 6, 7 ms |
| 0.25 | 0.6 | 0.27, 0.28 | 0.60 | 12, 19 ms |
| No rebuild | 2 | | 0.88, 0.83 | 64 ms |
| 0.05 | 2 | 0.05, 0.05 | 0.74, 0.72 | 64 ms |
| 0.25 | 2 | 0.25, 0.25 | 0.68, 0.67 | 64 ms |
| 0.5 | 2 | 0.50, 0.46 | 0.44, 0.48 | 62 ms |
| 0.75 | 2 | 0.72, 0.65 | 0.22, 0.30 | 63 ms |

The reads always keep one worker, and a share gives one task at most 7/8 of a core, so a high ratio is not reached on few cores.

## Shedding
Each step was found by a failure of `OverloadTest` or `SearchOverloadTest`, on virtual time. The mixed load has cheap reads of 0.5 ms at 40 to 45% of
four cores, beside reads of 25 ms at 70% or 300%.

| step | result |
| --- | --- |
| A flow for each cost class, by the mean time of a read's shape, with equal shares | 2,094 cheap reads refused at 45%; p99 434 ms. A shape near a bound alternated between two classes, and so had two shares. |
| A shape keeps its class within a factor of two | At 40%: none refused; p99 188 ms |
| An idle flow saves up 50 ms of all workers | 215 ms. A wrong guess at that tail; kept, because slow reads can hold every worker. |
| Late reads give way to timely ones only in a flow with much work | 214 ms, and 450 ms in a uniform overload. Reverted. |
| The first samples of a shape count fully | 514 ms. The slow reads were all in the first 200 ms: they had queued before their cost was known. |
| A read moves to the right flow when it is taken | **Under 100 ms** |
| The whole cluster, at two and five times the capacity | 100% of the capacity; p99 116 and 109 ms. A read that was shed after 50 ms then waited 50 ms at the other copy. |
| An overloaded flow refuses a read on arrival if it would wait 50 ms | 100%; **p99 67 and 61 ms** |

A flow is overloaded only after a second, so a pause of 300 ms refuses nothing. In that second its late reads give way to those that can
still be answered in time. The p99 of the first two seconds is 74 to 236 ms.

A flow for each shape was rejected without a run: expensive searches of many shapes would each get a share.

## On real processes
0.5.0 and 0.5.0 with only these changes ran alternately, three times each, on 32 cores of an AMD EPYC. Three clusters ran side by side. **All were saturated,**
after warm-ups of only 30 to 40 s, and the host withheld more CPU in the runs of 0.5.0 and in the first new one. So this shows no slowdown, and proves no gain in speed.

| load | figure | 0.5.0 | new |
| --- | --- | --- | --- |
| 15,000 writes/s and 7,000 marketplace searches/s; 500,000 listings; 18 cores | The nodes' cores | 14.8, 14.9, 14.9 | 14.6, 15.0, 14.9 |
| | Searches answered per second | 6,571, 5,353, 6,847 | 5,133, 6,915, 6,881 |
| | Their p50, ms | 78, 225, 76 | 58, 28, 26 |
| | Their p99, ms | 553, 586, 582 | 231, 389, 389 |
| | Writes saved per second | 14,969, 14,960, 10,097 | 14,969, 14,970, 14,970 |
| 3,000 cheap searches/s on two index nodes of one core | Answered per second | 2,295, 1,818, 2,244 | 1,624, 2,189, 2,178 |
| | Their p99, ms | 407, 380, 382 | 118, 638, 821 |
| The same, and 60 facet searches/s | Cheap ones answered per second | 766, 523, 709 | 1,686, 1,540, 1,803 |
| | Their p50, ms | 111, 133, 136 | 41, 41, 42 |
| | Their p99, ms | 782, 827, 776 | 614, 625, 649 |
| | The facets' p50, ms | 5,333, 5,173, 3,942 | 172, 160, 195 |

Facets no longer displace the cheap searches. **A p99 of 100 ms is not reached,** and without facets two runs had a worse one, with timeouts. The cause was not
measured. It may be the gateways, which had one core each and shed nothing by delay, or the first second of each overload.

## Checks

| planted defect | now fails |
| --- | --- |
| `ShardSearchService` opens no lease | Every search of a built access path, in a node too |
| No quantum listener, which `LuceneNodeStorage` now registers itself | `CorruptReadTest` |
| A search delay of 0 in the report, which `RelayRegionLink` now reads itself | `SearchOverloadTest` |
| `YieldingDirectory` does not yield | `LuceneWriterTest` |

`EventLoop.checkInEventLoop` guards the entry points of `TaskScope`, and of some classes on the paths of records and read points. In the
whole-cluster simulation it also fails inside a blocking task. It found no violation.

## What remains
- The p99 on real processes, with warm nodes and gateways that have CPU to spare.
- An index node does not know a search's API key, so flows are by cost alone.
- Up to eight reads per worker are never shed. Reads of 10 ms therefore wait up to 80 ms.
- The gateway's limit on calls to a node ignores their cost. Its own threads are neither scheduled nor simulated.
- Simulated writes use no modelled core, and a simulated pool has no size.

## A regression near saturation

2027-01-10. **Cold nodes that share nearly saturated cores refuse more searches than in 0.5.0.** Both versions ran at the same time, on 14 cores each, and then with the cores swapped.
Each had three nodes with all roles, 3 million listings in one copy of 3 shards, 15,000 writes/s and 3,000 marketplace searches/s, for 25 s after 30 s. With the generator, each used about 13 cores.

| | 0.5.0 | `e54b9662` |
| --- | --- | --- |
| Answered searches/s | 2,769; 3,018 | 1,937; 2,801 |
| Refused | 8%; none | 36%; 7% |
| Search p50 and p99, ms | 127 and 455; 34 and 186 | 60 and 381; 36 and 291 |
| Acknowledgement p50, ms | 113; 68 | 63; 31 |

The cause is not known. The guesses are the limit of 50 ms instead of 200, which a wait for the operating system's scheduler also exceeds, and that with one copy a node's refusal wastes the other two nodes' work.
The shorter ticks and the compilation of more code were not excluded.
