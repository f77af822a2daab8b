# Attribute updates as small records

2027-01-09. **Decision:** Raft, the WAN and home's store carry an attribute update as its cumulative patch, without the source. This reverses
"full documents stay" of [write-path-speed.md](write-path-speed.md), and replaces its source deltas. [shard-storage.md](shard-storage.md) has the replica's side.

## The problem

Half of the standard writes change one number, and each crossed every link as a whole listing. A link of 200 Mbit/s carried 72,000 writes/s, and the goal is
30,000 standard writes plus 100,000 increments. Patches had lost for four reasons:

| objection | now |
| --- | --- |
| A replica must read the source, which added 6 µs. | It changes only columns, and reads no source. |
| The last record per id is not enough. | A patch has every field changed since the last put, with absolute values. A put absorbs it (`DocumentRecord.mergeRecord`), and it replaces an earlier patch. |
| A backfill gets patches for documents that it lacks, and must keep them across a crash. | It keeps one per id of the requested range, in memory. See below. |
| A wrong source is never repaired. | Still so for a wrong source at the right position, which `verify` finds. A missing or older document fails the replica at its next update. |

## Measured

One thread ran home's own classes on 1 million standard listings with a `views` field, and a store with 512 MB: about 500,000 standard writes in batches of 300,
then 500,000 increments (Zipf 0.9) in batches of 1,000. The two builds alternated on three seeds, on a shared machine with a load average of about 30. Times are the thread's
CPU in µs per write. They omit sockets, Raft, hand-offs, and RocksDB's flushes and compactions. The full-state build already had scripts, and kept source deltas.

| | standard, full state | standard, small records | increment, full state | increment, small records |
| --- | --- | --- | --- | --- |
| Compressed bytes | 328, 327, 329 | **154, 154, 155** | 336, 334, 338 | **12.6, 12.6, 12.6** |
| Parse, validate and resolve | 3.9, 3.7, 3.3 | 4.4, 3.8, 4.5 | 9.1, 9.4, 8.9 | 6.5, 6.2, 7.0 |
| Store lookup | 6.7, 6.5, 5.7 | 9.4, 7.6, 9.0 | 8.3, 8.2, 8.2 | 8.0, 7.9, 8.5 |
| Encode the batch | 7.3, 7.3, 6.5 | 3.5, 3.2, 3.7 | 7.0, 7.3, 7.1 | 1.2, 1.1, 1.2 |
| Store write | 12.6, 11.7, 11.1 | 13.7, 11.2, 12.9 | 6.7, 6.7, 6.5 | 5.1, 4.7, 5.3 |
| Sum, on the leader | 30.4, 29.2, 26.6 | 31.1, 25.8, 30.1 | 31.2, 31.5, 30.7 | 20.7, 19.8, 22.0 |
| Decode, on each follower and relay | 1.24, 1.25, 1.06 | 0.59, 0.55, 0.63 | 1.17, 1.19, 1.18 | 0.18, 0.17, 0.19 |

The goal's traffic takes 47 Mbit/s in small records, and 348 in full ones. A put with its patch attached, which the first design had, would be slightly larger than a full
record, so it was not built. The roofline of a standard write is its 35% of whole listings, estimated at 145 bytes with this compression.

**The leader gains nothing on the standard mix.** It compresses half as much, but an index operation now reads the stored source, to find out whether only attributes have changed.
That adds 1 to 3 µs to the mean write, and a disk read per edit where the sources exceed memory. A hash of the source without its numbers, in the metadata row, would avoid it, and was not tried.

An increment still reads, decompresses, patches and merges the source. Once the row's patch has the field, the row alone determines the result. That would leave about 8 of the 21 µs, by
estimate, but `RecentWrites` would need states without a source.

## The backfill

`models/backfill.pml` got updates before any code did. An update beyond the requested range is skipped, as a put is. Inside it, the update is applied at once if the shard has its content,
and the id's last one is kept and merged into the chunk's put. The model holds for four records and two gaps (33 million states), and fails without any one of these rules:

| without | what goes wrong |
| --- | --- |
| Keeping the update | The chunk, read before it, wins. |
| Applying it at once | A catch-up's chunk omits a document that had not changed by its mark, so there is nothing to merge into. |
| A map apart from the recent puts | The chunk's put counts as outdated, and the document is lost. |
| Comparing `contentSeqNo` | The patch changes another value of an older source. |
| Cumulative patches | The kept update lacks the field of the one before it. |

The wrong guess of 0.1.0 was that kept patches must survive a crash. After a restart every chunk is requested with a mark past them.

The simulation sends updates and increments, and passes 1,000 seeds. Of its first 60, 24 fail if the update is not kept, and 8 if patches are not cumulative.

## The store

A metadata row holds the patch, and the source row stays as it was put. A follower writes that row from the record alone, without a lookup. A row with both a delta and a patch would need one,
so the leader creates no more deltas. A small edit of a keyword therefore rewrites its source in the store, as it does on every replica. A document that 0.3.0 left as a delta takes one put before its first attribute update.

## Rules that the design had left open

- **The merge kept no white space,** so the first update of a source such as Python's `{"a": 1, "b": 2}` changed more than a literal. It now copies the bytes between members.
- **An index operation with an identical source is a put.** An empty patch would make a feed's repeats free, but writing a document again is the only way to repair one that a replica stored unindexed.
- **Home checks only the new literal.** If the old one was malformed and skipped, the replica finds no value, and indexes the patched source.
- **An export** reads the relays' logs past the read point, where an update has no source. It takes that from the log, from a search at the read point, or from the backup, and fails if none has it.
- **Flow control counts an update as one write,** as it does a delete. A region's permitted rate is measured, so it follows the mix.

## Scripts

A script is parsed into assignments and additions, each of which becomes a partial document for the existing merge. Home resolves it, so a record has absolute values, and the receipts of
[write-resend.md](write-resend.md) execute it once. Fractions are added in decimal: with doubles, as in Painless, `0.29 - 0.01` would store `0.27999999999999997`. The result is checked against the field's type
in each generation, since under `ignore_malformed` an overflow would pass validation, and drop the document from every range query on the field.

## Sums through faults

`bench` ran once at `88b99180`, on two local regions with 10% of the messages reordered and 10% duplicated, at 500 writes/s and 2,000 increments/s for 170 s. The run had a rebuild, kills of the leader, an index node and a relay,
and a cut of 35 s past a retention of 1 MB, after which the shards backfilled. It saved 343,338 increments, and no check found a violation. The 235 requests without a response are not attributed.
