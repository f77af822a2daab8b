# A generated store, for runs of 400 million listings

**Problem.** A log node's store of 400 million listings has 220 GB, and the test machines have 24. Partitioning home only for a test
would add thousands of lines to the write path. A customer has no such limit.

**Decision.** With `store.generated_rows`, a log node computes each listing that was never written, and RocksDB holds only the changes.
[The manual](../docs/benchmark.md#more-listings-than-the-disk-holds) has the commands.

## Design

- `GeneratedIndex` presents a generated listing as the two values that RocksDB would hold. `Database` uses it where a lookup finds no row,
  and `RangeScanner` merges it into its cursor. A price change stores only its patch, on top of the generated source. No other code of `home` knows of it.
- The generator is `rig`'s `GeneratedListings`, found by a `ServiceLoader`. Without that jar, the setting stops a log node at its start.
  The tarball has that jar, for `demo`, so at first the setting alone protected a cluster. The service is now registered outside the jar, in `rig/src/checkout`.
- Listing `i` has position `2 + i`. `log.first_seq_no` starts the log above these.
- The first generation of the index is empty, because no record has announced the listings. So `bench` rebuilds it from home before it reads.

| option | why not |
| --- | --- |
| A stand-in for the log nodes | It would need catalogs, probes, reports and cutovers, and would test none of Raft or the sequencer. |
| The leader skips 400 million positions after it creates the index | It changes the sequencer. Nothing requires a document's position to follow its index's, so the unused positions before the first record suffice. |
| Parameters in the index's definition | Any client that can create an index could enable it, and a node without the jar would silently disagree with its peers. |
| A file of the ids in hash order | It needs its own recovery. Only a backfill from the start needs the order, so it is built in memory at the first such scan, in 4 bytes per id. |

## Cost

[ScanCost.java](generated-store/ScanCost.java), with 400 million listings, on four cores of a busy 32-core machine. Single runs.

| change | before | after |
| --- | --- | --- |
| Time to the first chunk. Three million buckets with atomic counters missed the cache at every id. Now 1,024 buckets have plain offsets per task, and a scan sorts one when it reaches it. | 108 s | 15 s |
| Compression of a chunk for the log node's own region, at zstd level 1 instead of 3, which a real store gains too | 6.7 µs and 405 bytes per listing | 3.3 µs and 432 bytes |
| Choosing words without branches, so that cache misses overlap. **No gain, and reverted.** | 10 µs | 9 to 12 µs |

A generated listing takes 10 to 15 µs, over half of it for the words, whose tables of 4.8 MB exceed the second-level cache. With generated rows,
backfills get all of a log node's cores instead of half. So 400 million take about 5,500 core-seconds (calculated): 8 minutes on three log nodes of 4 cores, or 4 minutes on 8 cores.
In the run below, on four cores, the backfill threads used 27 s during the first 85 s, so the index nodes set the pace.
**At 400 million they will not:** a region of 288 index cores will wait for home, as it would for a real store. Five log nodes, or larger ones, shorten that.

## The memory of `bench`

It had about 70 bytes per listing, or 28 GB. Now nothing grows with the count of listings:

| structure | now |
| --- | --- |
| The state of each listing | Sorted arrays of the written slots. A state file of 0.5.0 still opens. |
| Each listing's newest write | A hash table of 6 bytes per write |
| The slot of each popularity rank | A binary search among the deleted slots, and a map of the replaced ones |
| The alias table for Zipf ranks | The first 2²⁰ ranks; the rest invert the weight's integral. Up to that size the requests are the same as before, and above it their distribution is. |

## Checks

- `GeneratedListingsTest` applies 2,100 random puts, patches and deletes to a generated and a loaded store, and compares every row and scan, also after a reopening and a checkpoint.
  Its first version also required equal chunk boundaries, which was wrong: a scan for recent changes skips no generated rows.
- Three million listings in three processes, with one copy: `bench` found no violation through a killed leader, nor after a restart of all nodes, and `verify` then found all 3,000,007 documents equal.
  The stores had 7 to 9 MB. The index had 2.5 GB, and 6.0 GB before its merges.
- A generated and a loaded index of 20,000 listings in one cluster got the same 487 requests: updates, scripts, external versions, creates, deletes, gets and searches with a facet.
  Statuses, versions, sources, hits and buckets were equal.

**Not shown by such a run:** the disk reads, compactions and row cache of a large store, the scan over unchanged rows in a catch-up, and the size of a checkpoint or backup.

## Two changes for a real store of that size

- **An empty shard gets no tombstones.** It discarded them anyway, and a day at the peak adds 390 million. `BackfillRequest.omitsTombstones` needs no version gate, because
  0.5.0 ignores the component and sends them. `models/backfill.pml` already lets a chunk omit a delete unless the shard needs tombstones. A backfill that resumes from a commit still gets them.
- **`raft.max_retention_bytes` follows the disk.** A replacement of 40 minutes needs 22 GB of log, and the default was 16 GB, which in turn could fill a smaller disk.
  The default is now half of the free space plus the log's size, measured at each purge. The other half remains for compactions.

## 20 million on one machine

2027-01-10, on `e54b9662`, one run. One region of three nodes with all roles, 4 GB of heap and seven visible cores each, and one copy in 3 shards. Other work shared the machine, heavily during the load.

| step | result |
| --- | --- |
| The load, by a rebuild from home | 655 s. The index had 16 GB, and a log node under 1 MB. |
| 30,000 writes/s and 2,000 marketplace searches/s, for 30 s after 40 s | Every write was saved, in 11 and 69 ms at p50 and p99. No answer was wrong. **12% of the searches got 429,** in bursts, while the nodes used 14 cores in all. |
| A local rebuild to 6 shards and `english`, under 30,000 writes/s and 2,000 standard searches/s | 189 s, of which the last 44 had no load. No request failed, and no check. The search p99 rose from 49 to 64 ms, and the lag p99.9 was 399 ms. The disk held 24 GB more at its peak, logs included. |
| The marketplace searches again | 13% got 429, and writes paused once for 0.7 s. 69 other checks failed; see below. |

**The rebuild used about one core per node.** A node with four roles gives builds 320 MB of its heap, and each thread needs 96 MB. Parts of a build have only one thread. A partition of 1.7 million listings took 34 to 58 s, and a node built one at a time.

**The 69 checks.** Their messages were not kept. The same sequence with 3 million loaded listings failed only `hit_query`, 28 times, and 20 times with 0.5.0.
The marketplace mix searches the description, and `bench` does not know that the rebuild has made its analyzer stem.

The refusals led to [a comparison with 0.5.0](node-resources.md#a-regression-near-saturation).
