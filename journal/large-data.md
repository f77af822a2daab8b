# One large shard, and a store beyond memory

2027-01-06. **Decision:** the leader prefetches its store lookups while the disk is slow. The search figures predate
[batch-executor.md](batch-executor.md), and an idle shard now frees the inputs of its merges ([cpu-scheduler.md](cpu-scheduler.md)).

## The problem
The goal is 400 million listings, and the largest run had 20 million, in shards of 3.3 million and a store that fitted the page
cache. Do time and memory grow faster than the data, and does the heap depend on it?

## Method
Three log nodes and a shard of these sizes did not fit the 35 GB of disk that was available, so two harnesses drive the real classes:
[one shard](large-data/ShardHarness.java) with the search service, and [a leader](large-data/StoreHarness.java) with its sequencer and
store. There is no network, Raft or channel. Both ran with 4 GB of heap on 4 cores of a busy 32-core machine. CPU is the process less
the generator and the JIT compiler. Each size ran once, and repeated runs differed by up to a half, so small trends are noise.

```sh
bin/tidemark --help >/dev/null   # builds the jars
jars='cli/target/tidemark-cli.jar:cli/target/lib/*'
javac -cp "$jars" -d /tmp/harness journal/large-data/*.java && mkdir /tmp/shard /tmp/store
run() { java -Xmx4g -XX:+UseCompactObjectHeaders -XX:-UseDynamicNumberOfCompilerThreads -cp "/tmp/harness:$jars" "$@"; }
run dev.tidemark.home.leader.ShardHarness /tmp/shard load=6000000 write=1500000 search=12
run dev.tidemark.home.leader.StoreHarness /tmp/store load=6000000 preload=1 write=1200000,0 write=600000,30000 scan=4,0
run dev.tidemark.home.leader.StoreHarness /tmp/store evict=1 write=150000,0 write=300000,0 write=100000,8000 scan=5,0
```

The runs also had the launcher's other options for a node. Each size continues the files of the previous one, in a new process.

## The shard
Commit `97da364`. Writes come back to back in ticks of 188, with a commit every 50 ticks, and number a quarter of the listings (an eighth
at 25 million). Searches run back to back on two threads beside 1,880 writes/s, so their latency has no queueing. The harness checks the
document count after each phase, and no answers.

**The last 13 of the 25 million had descriptions of 20 characters**, because a standard shard of that size needs about 45 GB at its peak.
The searched fields and the measured writes were standard. So that column understates disk, restart and merges by about a third.

| listings, millions | 3 | 6 | 12 | 25 |
| --- | --- | --- | --- | --- |
| CPU per write, µs; of that the apply thread | 75; 31 | 83; 30 | 73; 28 | 95; 35 |
| Disk writes per write, kB | 3.2 | 3.8 | 4.1 | 4.5 |
| Opening a tick, p50 and p99 ms | 0.18, 1.0 | 0.22, 2.3 | 0.26, 1.1 | 0.48, 1.7 |
| Standard mix: CPU µs; p50 and p99 ms | 103; 0.08, 0.5 | 136; 0.11, 0.9 | 195; 0.12, 1.8 | 432; 0.24, 5.0 |
| Never repeated: the same | 117; 0.09, 0.5 | 155; 0.13, 0.9 | 192; 0.13, 1.5 | 337; 0.20, 3.5 |
| Segments, and the share of deleted documents | 20, 14% | 10, 11% | 20, 15% | 25, 12% |
| Heap after a collection, without the search cache, MB | 100 | 152 | 168 | 203 |
| Search cache, MB | 217 | 337 | 691 | 1,250 |
| Disk at rest and at its peak, GB | 4.3, 5.3 | 8.2, 13.4 | 17.0, 22.6 | 24.2, 28.8 |
| Opening the shard from the page cache, and from the disk, s | 4.4, 13 | 6.5, 24 | 9.4, 31 | 13, 52 |

Eight times the data cost a write 1.3 times as much and a search 3 to 4 times. Nothing grew faster than the data. The opening time leaves
out the JVM's start and the replay.

**The heap is not quite independent of the count.** Id filters, block checksums and deletion bits take about 5 bytes per listing, so 100
million on one node would take 0.6 GB by extrapolation. The search cache stays under its limit, and searches degrade gradually beyond it:

| `search.cache_ratio` at 25 million | cache, MB | heap, MB | CPU per search of the mix, µs | p99, ms |
| --- | --- | --- | --- | --- |
| 0.35, the default | 1,250 | 1,553 | 432 | 5.0 |
| 0.175, the proportion of 50 million on one node | 622 | 875 | 565 | 6.6 |
| 0 | 0 | 176 | 2,037 | 22 |

The guess was a cliff. Half the cache keeps nine tenths of the gain, probably because small segments are cached first and a search's cost is
mostly per segment. At the default ratio the cache had 50 bytes per listing, against 58 at 12 million, so some copies may not have fitted.

**Again after [merges were capped](rebuild-speed.md)** (`48ca271`, with huge pages and twice the writes), at 6 and 12 million: 74 and 86 µs per
write, 118 and 173 per search, 407 and 760 MB of cache, and 8.7 and 17.3 GB with peaks of 10.4 and 20.2. The peak fell from 1.6 and 1.3 times the
size at rest to 1.2.

A shard that gets no writes keeps the inputs of its last merges on disk, since only a flush adopts their result. That was 13.3 GB in place of 8.2
after the load of 6 million, until the next write. It was left so, because the peak needs that room anyway.

## The store
Commit `7facd47` or shortly after, before the row cache. The leader had the 6 workers of a node with 8 cores, and 2 GB of `store.memory`. No memory
cgroup was used. **A thread dropped the store's files from the page cache with
`posix_fadvise` every 100 ms.** That is harsher than any real ratio of memory to data, and the thread takes CPU from the same 4 cores.

| listings, millions | 6 | 12 | 25 | 50 |
| --- | --- | --- | --- | --- |
| Load: CPU µs and kB written per listing | 47, 1.3 | 51, 1.8 | 61, 3.6 | 60, 3.4 |
| **In the page cache.** CPU µs per write, compactions included | 44 | 62 | 64 | 57 |
| kB written per write | 0.2 | 2.0 | 1.1 | 1.1 |
| A bulk's latency at 30,000 writes/s, p50 and p99 ms | 9, 30 | 9, 26 | 10, 40 | 11, 37 |
| Backfill scan with compression, records/s of one thread | 69,000 | 61,000 | 72,000 | 85,000 |
| **Evicted.** CPU µs per write, without compactions | 76 | 79 | 78 | 118 |
| Disk reads per write, with a cold and a warmer block cache | 0.62, 0.34 | 0.73, 0.44 | 0.84, 0.58 | 0.94, 0.72 |
| Highest writes/s | 36,000 | 37,000 | 34,000 | 24,000 |
| A bulk's latency at 8,000 writes/s, p50 and p99 ms | 9, 18 | 10, 66 | 10, 25 | 12, 26 |
| Backfill scan, records/s | 60,000 | 49,000 | 58,000 | 60,000 |
| Catch-up scan with 7% changed, listings passed per second | 128,000 | 84,000 | 127,000 | 138,000 |
| Heap after a collection, MB | 19 | 17 | 19 | 18 |
| Indexes and filters, MB | 28 | 61 | 118 | 245 |
| Disk after the writes, and its peak, GB | 3.1, 5.0 | 6.4, 9.1 | 12.9, 16.6 | 26.0, 29.7 |
| Opening the store, s | 1.2 | 1.4 | 1.4 | 1.5 |

The heap is constant, and indexes and filters are linear at 4.9 bytes per listing. The process had 5.4 GB of anonymous memory at 50 million,
the heap included. Reads per write cannot exceed about 1.35: one for each write but a create, and one more for a price change. **The evicted
store did not reach 30,000 writes/s at 50 million on these 4 cores**, which it nearly saturated, so that rate beyond memory is not shown.

## What broke: one disk read at a time
Each worker waits for its lookups one after another, so the rate is at most the workers divided by the time of a write's reads. This machine's
disk is fast, which hid that. With 0.5 ms added to each block that a lookup reads from the disk, as on a network volume, the leader managed
8,000 writes/s.

| option | design |
| --- | --- |
| More workers | No second lookup. But a slice is still serial, and slices are sequenced in order, so latency stays high. |
| **Prefetch** (chosen) | A worker announces its slice's lookups to 32 threads, which run them and discard the results. It cannot change an answer. It is on while 6% of the recent lookups take over 250 µs. |
| RocksDB's `multiGet` | Not tried. It would need all writes of a slice parsed first, and a second read path beside the row cache. |

50 million listings, evicted, `c5be548` with the row cache still warming up. The variants alternated for three rounds, as `-Dprefetch=true` and
`-DworkerCount=24` of the harness, with `-DreadDelayMicros=500`. The sequencer's pipeline has been deepened since.

| | 6 workers | 24 workers | 6 workers and prefetch |
| --- | --- | --- | --- |
| **Slow disk.** Highest thousands of writes/s | 9.3, 8.5, 7.6 | 19.2, 16.0, 18.4 | 20.3, 18.3, 19.0 |
| A bulk at 6,000 writes/s, p50 ms | 90, 86, 129 | 60, 74, 44 | 17, 18, 13 |
| The same, p99 ms | 171, 163, 343 | 89, 144, 89 | 64, 77, 34 |
| **This machine's disk.** Highest thousands of writes/s | 16.7, 25.1, 21.7 | 22.6, 21.5, 20.3 | 20.1, 20.9, 17.2 |
| A bulk at 6,000 writes/s, p99 ms | 52, 34, 29 | 50, 46, 32 | 29, 26, 19 |
| **In the page cache.** Highest thousands of writes/s | 49, 47, 60 | | 51, 47, 53 |

Both remedies end at the 4 cores' limit of about 20,000. The prefetch loses up to a fifth of the highest rate on a fast disk with saturated cores,
where the wait for a core makes reads look slow. With a threshold of 70 µs it had lost up to a third, in single runs at four sizes, which is why it is 250. In the page
cache it stayed off: the read calls per write were equal.

## Left
- Tombstones never expire, so the store's disk and its filters grow with the deletes ever made. [Sizing](../docs/sizing.md) estimates how much.
  Partitioned filters in the block cache would bound the memory, for a further read per lookup.
- A shard is read twice when it opens, for the files' checksums and for the blocks'. That is cheap only while it fits the page cache.
- No shard was measured with less memory than data, and no run went through Raft or HTTP above 20 million listings.
