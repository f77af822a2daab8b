# The speed of the write path

2027-01-06. **Decision:** the WAN carries full documents, and the store has a dictionary per index and deltas.
[write-path-lag.md](write-path-lag.md) supersedes the pair codes, and with them these WAN figures. [write-resend.md](write-resend.md)
has since bounded a write of unknown outcome. [small-records.md](small-records.md) replaces the deltas, and sends patches after all.

## The problem

On separate machines the leader took 123 µs of CPU per write, acknowledgements had a p99 of 1.6 s, and a write took 349
WAN bytes. The goals are 100,000 writes/s on 8 cores (so about 40 µs on the leader, and 5 µs on any one thread), a p99 of
50 ms at 30,000 writes/s, and 300 bytes.

All local figures are from six cores of a shared 32-core machine whose load average was 30 to 170. CPU times moved by up
to 1.5x with the neighbours, so only alternating runs compare. "Per write" means the standard mix.

## Rooflines

| part | limit per write | before | now |
| --- | --- | --- | --- |
| Serial step | Two hash map operations and a few allocations: about 1 µs | 5.3 µs at 30,000/s | 3.4 µs |
| Validation and merge | One JSON pass at 500 MB/s over 35% of the documents, one copy for 50%: about 1 µs | 4.5 µs | 2.0 µs |
| Store lookups | A hash index and one 4 KiB read from the page cache for half of the writes: about 3 µs | 17 µs | 11 µs; 15 µs at 20 million |
| Store writes | Compress 35% of the sources once and append them: about 3 µs | 29 µs, 9.5 on one thread | 12 µs, 4.1 on one thread; 15 µs at 20 million |
| WAN | The generator's entropy, estimated: 195 bytes per listing, so 170 per write, or 75 with patches | 344 bytes | 288 bytes |
| Relay | Decompress once, and encrypt 780 bytes: about 3 µs for a region | not measured | about 11 µs of data path on each of three relays, and 5 µs of control messages |
| Gateway | A tenth of a TLS request with two system calls, and three copies: about 5 µs | 27 µs | 17 µs |

A profile of the leader at 30,000 writes/s (100 µs in all) gave RocksDB 26% for lookups, 13% for memtable inserts, and 9%
for flushes and compactions; a follower that happened to compact spent 31 µs on those. Raft took about 18%, validation 8%.

## Each change's gain

| change | before | after | method |
| --- | --- | --- | --- |
| Pair codes before zstd: bytes | 344 | 288 | Batches of 300, 20 million listings; 297 at 150, 274 at 1,000 |
| The same: µs to encode / decode | 3.5 / 1.0, 3.0 / 0.9, 3.3 / 0.9 | 5.3 / 1.5, 6.1 / 1.4, 4.1 / 1.1 | A cost |
| Store: µs on its own threads | 31.6, 27.4, 27.5 | 12.1, 11.1, 12.2 | The store alone, 4 million listings, 2.5 million writes a run |
| Store: µs of lookups | 17.3, 17.7, 16.6 | 11.5, 12.2, 10.7 | The same runs |
| Store: writes/s | 94,000, 65,000, 87,000 | 155,000, 103,000, 174,000 | The same runs |
| Store: table bytes written | 2,887, 2,241, 2,288 | 903, 811, 925 | The same runs |
| Store: µs per loaded document | 25.1 | 16.7 | One run |
| Validation of a document, µs | 3.7, 4.0, 3.8 | 3.4, 2.2, 2.3 | One thread, warm caches |
| Resolving a price change, µs | 6.2, 6.9, 6.3 | 3.3, 2.2, 2.4 | The same |
| Decoding an operation and its result, µs | 0.70, 0.81, 0.49 | 0.31, 0.32, 0.50 | Constructors by reflection |
| Longer batches: Raft threads on the leader, µs | 18 | 11 | One run each at 30,000/s |
| Longer coalescing: gateway, µs | 27 | 17 | One run each at 30,000/s |

The parts of the store's change were not measured apart. The gains of 25 ms frames to shards, of bulks on the I/O threads
and of short slices were not measured at all; each removes wake-ups or serial work. An alternating comparison of whole
clusters was abandoned: four or more cold JVMs saturated six cores with compilation, and latencies were seconds on either
side. Single runs at 30,000/s gave the leader 100 µs before (4 million listings) and 59 to 68 µs after (0.5 to 2 million).

## Compression

zstd alone cannot reach 300 bytes at a bearable cost. For batches of 300: level 1 gives 344, level 3 337, level 7 324 at
10 µs, and level 5 with a trained 256 KiB dictionary 306 at 12 µs. A dictionary would also have to reach every reader at
every position. A carried-over context would end "subscribe from any batch".

The wrong guess was that repeated words were the missing gain. About half of a batch's words occur once in it, so most
bytes are literals, and zstd codes those without context. Replacing the most frequent letter pairs with unused byte values
gives them one letter of context and shortens zstd's input by 40%. The gain depends on the text: the generator's words
alternate consonants and vowels, which suits it. On 340 KB of English documentation it gained 2% (375 to 368 bytes per
1,000). On separate machines the links carried 282 bytes per write.

## The store

- **A dictionary per index, one frame per source, no block compression.** A listing takes about 430 bytes instead of 750,
  and a compaction only copies.
- **Deltas.** An update that changes at most 64 consecutive bytes writes a metadata row alone. The leader finds the range,
  and the Raft entry carries it beside the batch. It is relative to the last whole source, so a read needs two lookups and
  never a chain.
- **Groups of 50 ms,** encoded in parallel, deduplicated and sorted, for one writer thread.
- **Whole indexes and filters outside the block cache,** and a level ratio of 5.

At 20 million listings, with the store alone: a load of 93,000/s, then 112,000 to 137,000 writes/s over 12 million writes,
with no stall over 15 ms. It took 9.9 GB after the load and at most 13.9 GB. A scan read 205,000 to 304,000 documents/s on
one thread, which is slower than the 420,000 of the former layout at 3 million.

Lookups are now the largest cost, and are cache misses in filters, index blocks and skip lists. Interpolation search in
index blocks (17.1, 16.8, 17.7 µs against 19.2, 15.5, 15.3) and transparent huge pages (18.2, 16.2, 17.2) gained nothing.
Blob files were not tried again: RocksDB compresses each blob without a dictionary, which needs about 18 GB. Going much
lower would take a hash index in place of RocksDB's.

**A bug.** The first dictionary build failed in about half of all processes, with "Dictionary is corrupted" or a
segmentation fault inside RocksDB's library. That library exports its own zstd, and zstd-jni's foreign-function binding
looks symbols up in every loaded library, in an order that varies. `RocksLibrary` now initializes the binding first, and
a codec checks a round trip before it stores anything.

## Full documents or patches on the WAN

[`wan-patches.patch`](wan-patches.patch), against `c22afa3`, sends each delta as a record in place of its document. The
replica reads the base from its own index.

| | full documents | patches |
| --- | --- | --- |
| Bytes per write, batches of 300 | 287, 288, 288 | 136, 136, 136 |
| µs to encode, once on the leader | 6.6, 4.1, 3.8 | 3.1, 1.9, 1.8 |
| µs to decode, on each log node and relay | 1.9, 1.0, 1.1 | 0.8, 0.5, 0.6 |
| µs on a replica's apply thread; 1 million listings, in the page cache | 25.9, 24.3, 25.8, 32.1 | 33.9, 28.2, 34.9, 35.4 |

A two-region run with patches ended with every listing exact. **Full documents stay.** They meet 300 bytes, and patches add
about 6 µs to every copy's one serial thread, or a disk read where the sources exceed memory. Patches also break three
rules that full state makes simple:

- A backfill receives patches for documents that it has not copied yet. It would have to keep them until a chunk with a
  later mark arrives, and across a crash. The patch file throws there instead, so it cannot rebuild or catch up under load.
- The last record per id is no longer enough; a step needs the last put and the last patch.
- A replica with a wrong source would pass the error on to each later version, where a full document repairs it.

Patches are the better design where the link is the limit, or for small changes to large documents.

## A hot large document

A turn was limited by the size of the request's operations, so a bulk of small updates to a 1 MB document filled all 12
slices, and other writes waited behind up to 1,536 records of 1 MB. Once an operation emits far more than its size, its
request's other items now return to the queue, and count by that size. Single writes that a gateway has put in one
request with such an update still wait for it.

## What remains

On separate machines (`f27ba07`, 2 million listings, 30,000 writes/s) the acknowledgement took p50 38 ms and p99 98 ms, so
**50 ms is missed**. The Raft commit took 9 ms on average, and the wait for the batch takes 5. The leader collected
garbage for about 20 ms every 4 s. The rest is preparation, compression and about 25 thread wake-ups, on a leader that lost
a seventh of its running time to other tenants. 100,000 writes/s on the whole leader has not been measured here; the parts
add up to about 50 µs at 20 million listings.

## A final-state mismatch under overload

One overloaded local run on `c22afa3` (two regions on six cores, acknowledgements of up to 21 s, writes of unknown outcome
on 11,197 listings) reported 140 `final_state` violations. Its messages and data were not kept.

**Proven: bench reported this symptom for a correct cluster.** It read the listings with writes of unknown outcome once,
after a `_refresh`, and demanded that state from then on. But a refresh covers only what the leader has appended, and
nothing cancels a write that is still in a socket, a gateway or the sequencer's queue. All runs below offered 20,000
writes/s to two regions on six shared cores.

| bench | `http.write_timeout` | `final_state` violations |
| --- | --- | --- |
| One read (`51b5948`) | 1 s | 0 and 1,440. The one listing among the kept messages was at version 2,943, above the 2,577 that bench had read. |
| One read | 30 s | 0 |
| Repeated reads | 1 s | 0. After the first read, 980 of 68,456 listings changed, each to a state that its unknown writes explain. |

After a restart of the cluster with the 1,440 violations, `verify` found all six replicas equal to the home store.

Bench now reads until nothing changes (`test-changes.md`). The first guess, that both sides time out after 30 s, named
only one way to such a write. The client's 30 s include its wait for a connection, so it can abandon a request that it has
just sent, and a gateway answers 503 once the leader has been unresponsive for about a second. The manual did not say that
such a write has no time limit; now it does. A deadline in the request would shorten the usual case, but would bound
nothing: an entry that was appended in time can commit at any later time.

**No product bug was found.** The search was a reading of the sequencer, the store, the batch codec, the gateway's
forwarding and `BufferedIndex`, and `StoreModelTest`. That test compares the log, the responses and two RocksDB stores with
a map, byte for byte, through hot keys, successive deltas, re-creates, a lagging store, leader changes, restarts and
checkpoints. It passed 20 seeds, and failed with each of two planted bugs in deltas.

**Not proven: that the original 140 had this cause.** That run cannot be examined, and the symptom was reproduced only
with a shortened timeout. At the default, a gateway paused for 38 s left about 2,000 writes unanswered and caused no
violation, with either bench; two earlier attempts left none unanswered. The model test has one thread, so races between workers and the store's writer rest on `DocumentStoreTest` and on these runs.
