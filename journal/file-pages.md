# Mapped files on a real index node

2027-01-09. **Decision:** `PageLoader` probes the page cache, and stops while every probe hits. Files are not written as huge pages.

A search on an index node [took twice the CPU](cluster-cost.md) of a shard in a harness. These are the storage's shares of the search threads' samples, with kernel stacks,
on 12 nodes with a shard of 6.7 million listings each, under the marketplace mix and the standard writes. The first two rows overlap.

| suspect | share |
| --- | --- |
| `PageLoader`, with its system calls | 5.1 to 10.4% |
| Verification of blocks | 4.5 to 6.6% |
| The memory segment's terms, postings and values | 1.9 to 3.0% |
| Page faults | Under 0.05% |

None explains a factor of two. In an earlier run a node had 21 segments, where the harness has 6 or 7; see [merge-policy.md](merge-policy.md).
The harness itself took 372 to 515 µs without writes and 672 to 882 with 2,000 a second, though at different times on a busy machine, and the second with a profiler.

## PageLoader

It ran on all 12 nodes, although a shard took under a third of a node's memory: 128 KB of disk reads in half a second turned it on for ten. We did not identify those reads.
Now 2,000 to 4,000 reads a second call `mincore`, and loading stops after 20,000 consecutive hits. One miss, or 4 MB of disk reads in a sample, resumes it.
The gain is not measured. It is below the share above, since a load also takes the cache miss of the read that follows.

## Huge pages: a wrong guess

A random read of a mapped file misses the TLB too, which is costly in a virtual machine. [file-pages.patch](file-pages.patch) writes files in aligned blocks of 2 MB,
which ext4 on a recent kernel caches and maps as huge pages. [ShardBenchmark](planner/ShardBenchmark.java) ran on two copies of one shard of 6.7 million listings at once, without writes, on a busy machine.

| written in blocks of | mapped as huge pages, of 11.7 GB resident | mean CPU µs per search, in three runs |
| --- | --- | --- |
| 64 KB | 2.0 GB | 422, 440, 472 |
| 2 MB | 9.3 GB | 408, 511, 459 |

Nothing was gained, and zeroing the new pages took 6 to 9% of flushes and merges. The host may back the guest with small pages; the machine has no counters to tell. It is worth another try on bare metal.
