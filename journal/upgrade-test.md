# An independent test of the upgrade, parity and zones

2027-01-09. An independent model tested `25b704aa` on real processes. **It found no loss and no wrong answer.**

Clients sent partial updates, whole documents and deletes, and increments once the cluster version had risen. Each search was compared with the exact state at its watermark: totals, order, scores by a field,
sources, versions and aggregations. Half of the searches came from a pool of 80. No write had an unknown outcome, no watermark fell, and `verify` was clean after each run.
Each row is one run, with C1 on three or four cores. The test programs were not kept.

| run | steps | saved writes | checked searches |
| --- | --- | --- | --- |
| Caches | 0.3.0 loads 240,000 listings into one shard. Three nodes upgrade under load. Then attribute updates alone, values far outside the initial range, and all writes. Two points in time, one from before the raise. A kill, and an empty disk. | 458,216 | 13,350 |
| Faults | Two regions, a sorted index, and 10% reordering and duplication. Upgrades by SIGKILL and SIGTERM; 0.3.0 restarts empty beside new peers; the version rises during a rebuild. Three nodes then return in turn with their disks of 0.3.0, and a region catches up past retention. | 152,549 | 5,115 |
| Parity | 160 ms, 2% and then 8% packet loss, 10% reordering and duplication, and 0.2% drops. A relay is killed, the link is cut, and the leader is paused. The log showed a start of parity after each. 706 random documents of up to 400 kB arrived intact. | 41,908 | 1,448 |
| Zones | Three zones of two nodes, with `placement.replace_after` at 3 s. A zone is killed, and returns with one old disk. One is paused. One dies node by node, and returns empty and old. One returns with two empty disks. | 96,839 | 6,445 |

- In the first run, the replicas' heaps had 31 and 53 ordered copies, unreachable ones included. They counted 830 hits of the aggregation cache, and 105 of the response cache.
- Beside the parity run, connections pipelined 30 gets, searches and invalid searches each, and a third closed early. Of 1,869 responses, two were 429, and the others matched their requests.
- In the zones run, no search got an error status. 437 had no response; the clients also called nodes that were starting.
- The fix of [468](bugs/468-partial-point-erases-points-in-array.md) held for 140 pairs of a source and a patch. In 15, `{"shops":{"point":{"lat":3}}}` replaced an array of shops and left no valid point, which follows the documented rule.

**The check's sensitivity.** Removing one saved write from the second run's history caused a mismatch in 4 of 6 trials. It misses a write that no search reads before the next one replaces it.

## Guesses from reading the code, all wrong

| guess | why it holds |
| --- | --- |
| A patch applies to a row that 0.3.0 stored as a delta. | Such a row has no attribute state, so its next write is a put. |
| Duplicated symbols complete a block too early, or twice. | Symbols are keyed by index, and a complete block ignores further ones. |
| A connection closes with batched replies undelivered. | It delivers them before it reports the close. |

## Not tested

The fixes of 275, 299, 304, 330, 331, 373, 401, 406 and 465 to 467 were not run. The zones run moved a relay's vote, but did not aim at the race of 520.
No run judged lag, or had TLS, the optimizing compiler, or parity between mixed versions. Segment formats were not read, so it is unknown how long the segments of 0.3.0 outlived the raise.

A first attempt at both upgrades timed out before its history was checked. In a first parity run, with 1% loss, 1% drops, 250 ms and little traffic on three overloaded cores, parity never started; the cause was not determined.
