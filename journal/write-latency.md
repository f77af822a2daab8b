# The latency of a write, and the leader's ceiling

2027-01-06. **Decision:** ticks and batches come sooner under load, the heap is touched at the start, and the leader caches rows and
sources. [write-path-lag.md](write-path-lag.md) continues this.

## The problem

On separate machines, at 20 million listings (`97da364`), an acknowledgement took p50 26, p99 72 and p99.9 189 ms at 30,000
writes/s, against a goal of 50 ms at p99. The farthest region's lag had a p50 of 251 ms. The leader reached about 78,000
writes/s on 8 cores, against a goal of 100,000.

Local figures are from six cores of a shared machine with a load average of 25 to 95. A cluster at 30,000 writes/s does not
fit on them, so latencies could be compared only on separate machines, one run per commit. **The changes to latency were
measured together, not each by itself.**

| 20 million listings, separate machines | `97da364` | `c5be548` |
| --- | --- | --- |
| Acknowledgement p50 and p99, ms | 26 and 72 | 20 and 52 |
| Lag p50 in the farthest region, ms | 251 | 221 |
| WAN bytes per write | 288 | 296 |
| Highest rate, writes/s | 70,000 to 78,000 | 62,000 to 88,000 |

The figures of `c5be548` at 30,000 writes/s are from before a merge of whole shards began. The source cache, the deeper
pipeline, the smaller preallocation and the fewer wake-ups came after that commit.

## The roofline

Two costs of these virtual machines explain most of the rest. A dependent load took 200 ns in 16 MB and 550 to 600 ns in
1 GB, or 300 to 360 with huge pages. A thread's wake-up, with the little work that follows it, took 50 to 170 µs of CPU
time. An acknowledgement has about 30 wake-ups in sequence, half of them inside Ratis and gRPC, and 4 network crossings. Its
computation is about 5 ms and its sync under 1 ms. Going far below 20 ms would take another transport for Raft.

## Waiting less

| change | why |
| --- | --- |
| A tick after half of the interval, once 1,000 records wait | A tick's cost is fixed, so under load it is a small share. Low rates keep 100 ms ([tick-interval.md](tick-interval.md)). |
| A batch of 100 or more records is sealed after 5 ms instead of 10 | It halves the wait and the time to compress. Only a request's end does this, or a bulk would span two entries. It costs 8 WAN bytes, so it cannot go further. |
| Followers learn the commit index from the next entry | A separate notification after each commit doubled the requests. |
| `refresh=true` and `_refresh` ask for a tick, at most 10 per interval | Median of 25 writes: 15, 13 and 11 ms, and 20, 16 and 26 with `_refresh`. `wait_for`, which is how both worked before, took 100, 99 and 101. |
| Bench generates bulks on another thread | One run had a generator delay of 21 ms at p99, which counts as latency. Another had only 2 ms before this change, so it depends on the machine. |

## The tail

**Collector pauses were page faults.** Index nodes paused for up to 370 ms. One pause of 299 ms had 60 ms of user time and
920 ms of system time, and one of 136 ms had 40 and 410. G1 shrank the heap after a marking, and the next mixed collection
copied into pages that it had just committed again. The launcher now touches the heap at the start, which took 0.5 to
2.4 s for 3 GB, and never shrinks it. The longest pause on `c5be548` was 127 ms. The first guess, that mixed collections
copy too much and ZGC is needed, was wrong; ZGC was not tried.

**Raft's syncs waited behind table files**, for up to 157 ms, and on several log nodes at once, since equal memtables fill
at the same time. Each node now picks its memtable size at random from a range of 20%. The syncs of a local probe, which appends 50 KB
every 5 ms, took:

| beside the probe | longest sync in each run, ms |
| --- | --- |
| Nothing | 1, 3 |
| Writing 320 MB with asynchronous range syncs, as RocksDB did | 39, 37 |
| The same with `strict_bytes_per_sync` (kept) | 3, 3 |
| Deleting 320 MB at once, on a file system that discards | 13, 10, 22, 16 |
| Deleting it in pieces of 4 MB (not built) | 3, 18 |

**Ratis preallocates by writing zeros**, and one entry waits for them. The p99 of a probe's syncs was 4.6, 5.2 and 5.2 ms
with 4 MiB; 1.5, 1.6 and 1.6 with 256 KiB (kept); and 1.4, 1.2 and 1.2 with none, whose mean was a quarter higher.

## The leader's ceiling

Lookups in RocksDB were the largest cost, at about 14 µs each: cache misses in skip lists, filters and index blocks.

- `RowCache` holds metadata rows in buckets of 256 bytes. Only the store's writer fills it, so it needs no protocol against
  readers. It holds about 27 million short ids by default, and a scan fills it after a start.
- `SourceCache` is a ring of compressed sources. Its key is the source's `seq_no`, so nothing is ever invalidated.

The store alone, 3 million listings, µs per write. The three variants of a round ran at the same time on two cores each.

| variant | lookups | the writer thread |
| --- | --- | --- |
| Before | 16.2, 14.7, 13.1 | 6.9, 6.4, 6.0 |
| Row cache | 8.5, 9.1, 9.8 | 7.0, 6.9, 7.3 |
| Both caches | 6.7, 7.0, 6.2 | 6.5, 7.3, 6.1 |

| other change | gain per write |
| --- | --- |
| zstd level 1 for batches over 320 KB | 4.2 µs against 7.0, for 291 bytes against 279; one run, and other runs of level 3 took 5.2 to 7.7 |
| The leader's store takes the records that it proposed | Decoding was 2.5 µs in a profile, and is absent from the next |
| Lower-casing eight bytes at a time, on a replica's apply thread | 0.5, 0.6 and 0.8 µs per description against 3.1, 3.7 and 4.5 |
| Not kept: interpolation search in index blocks | About 4% of the lookups, within the noise |
| Not kept: huge pages for `malloc` | 5.8 µs of lookups against 7.1, one run. Touching fresh huge pages took up to five times as long. |

**"The leader is out of CPU" was only half right.** On `c5be548` it had 1.3 to 1.7 idle cores and a full queue, with its
workers 42% busy. Twelve slices were in flight and they end in order, so one descheduled worker stopped the others. Now up
to 48 are, and fewer under flow control, where a new request would wait long for them.

That leader took 75 µs per write, of which 12 were the kernel and the network tunnel outside its process, so 100,000
writes/s would have needed 7.5 of its 8 cores. Five of its seven outgoing copies go to regions. `channel.prefer_followers` moves those to a
follower, for an estimated 10 µs per write. It is off because it adds a commit notification's delay to the lag.

## Low write rates

At 3,750 writes/s one copy with its relays and gateways makes 9,000 wake-ups a second, and the log nodes 16,000. Three changes
remove some: small batches reach a region's relays in bursts, a relay skips its periodic exchange after one for a tick, and
a Raft appender is signalled only when it has something to send. Alternating runs, 200,000 listings, without the JIT compiler:

| | before | after |
| --- | --- | --- |
| Relays' wake-ups a second | 5,239, 5,336, 5,522 | 4,393, 4,205, 4,112 |
| Relays, µs per write | 176, 179, 175 | 162, 143, 134 |
| Log nodes, µs per write | 602, 599, 595 | 589, 490, 458 |
| One copy and a tenth of the log nodes, µs per write | 494, 494, 464 | 482, 421, 405 |

**Twice OpenSearch's efficiency, about 255 µs, stays out of reach at this rate.** The index node takes about 135 µs, and two
gateways 100. By a count of the timers, heartbeats are two thirds of the control messages. Fewer would leave less margin for a pause, and longer
batches would slow every lightly loaded cluster's writes, so neither was changed. Holding small batches on the log node,
before the WAN, was tried first: it raised the maximum lag in `SharedLinkTest` from under 550 to 697 ms.

**Not built: reusing a price change's tokens.** Only a document that is still in the memory segment has them at hand, which
by estimate is 40% of the price changes at 30,000 writes/s. Its postings must still be appended, flushed and merged, so the
gain would be about 4% of an index node's time.
