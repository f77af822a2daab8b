# The shard: immutable content, update files and derived rows

2027-01-09. **Decision:** a shard has three layers, and each is correct without those below it in this table.
Sections 1 to 3 describe what was built. Sections 4 to 10 are the plan, from which the measured parts deviate where they say so: [update-tables.md](update-tables.md), [text-executor.md](text-executor.md), [ordered-copies.md](ordered-copies.md) and [mapped-postings.md](mapped-postings.md). Thresholds without a source are starting values.

| layer | holds | is stored in | serves |
| --- | --- | --- | --- |
| Content | Documents as they were indexed | Lucene segments, searched from mapped files | Every tick |
| Changes | Live bits, and each document's last attribute update | A buffer, and immutable update files per segment | Every tick, points in time, commits |
| Derived indexes | Packed rows and their copies | Native memory, updated in place, within a budget | Recent ticks, and only for speed |

| rejected | why |
| --- | --- |
| Masked rows with a folded delta | Searches cost 1.2 to 1.9 times as much. |
| Rows and copies as files of the codec | They change in place, and follow the traffic. The table and five copies take 0.45 µs per row to build. |
| Merges that fold updates into the content | Updates during a merge must be carried over anyway. Carrying all of them is one mechanism, and sources merge as bytes. It costs about 40 bytes per updated document. |
| Updates keyed by content position, for the whole shard | Merges could ignore them, but a scan without rows would need a hash lookup per document. |
| Combined postings for several fields | They gain 14 to 37% there, lose 32 to 39% on one field, and would add 300 bytes per listing as a second copy. |
| Sources outside the segments | They save written bytes, and no CPU. |

## 1. Attribute updates

An **attribute** is a number or date field with doc values, outside the index sort, without multi-fields, and neither source nor target of `copy_to`.
Booleans are not attributes yet: they are terms, with BM25 statistics. A write to one is correct, and costs what it does today.

A write is an **attribute update** if the new source equals the old one byte for byte, except for scalar literals. Each such literal has at most 64 bytes,
is its field's only value, and is indexed both before and after: it is not null or malformed. Anything else is a content write, such as an array or a document's
first `views`. So **an update never changes which documents have a field, or how many values.**

```java
// core.record. valueIndex is the literal's rank among the source's scalar values, which no update changes.
record AttributeValue(String fieldName, int valueIndex, byte[] literal) {}
record AttributePatch(List<AttributeValue> values) { byte[] applyTo(byte[] source, int offset, int length); }
record Put(..., long contentSeqNo, byte[] source)             // equals seqNo in the log
record Update(..., long contentSeqNo, AttributePatch patch)   // a third DocumentRecord
```

A patch is **cumulative**: it has every field changed since `contentSeqNo`, also one that has its old value again. It therefore applies to any source since that
position, and only the last update counts. Home sends one only under cluster version 0.4, for at most 16 fields, and only if each is an attribute, or is not
indexed at all, in every generation. The log carries it as an `Update`; see [small-records.md](small-records.md).

`BufferedIndex.applyRecord` finds an update's document by its id term, checks its `contentSeqNo`, encodes the literals, reads the old values, and adds an entry.
**If a field is indexed but is no attribute here, does not parse, or has not exactly one value, it indexes the patched source under the same `contentSeqNo`.**
That covers unindexed documents, and keeps home's rule out of the replica's correctness. A missing document or another `contentSeqNo` discards the replica, which is then restored from a peer or from home.
A `Put` whose two positions differ is indexed, and gets an entry with an empty patch.

## 2. Files

| file | content |
| --- | --- |
| Postings | `MappedPostingsFormat` for text and keyword fields, through Lucene's per-field formats. `_id` keeps Lucene's. The codec stays `Lucene104`. |
| Doc values, points, norms, `*.len`, `_source` | Unchanged. **The stored `_seq_no` is the content position,** in the index sort and the source's checksum too. Old segments already satisfy that. |
| `updates-ID`, with a random id | A header with that id; the field names; the entries by doc id; a footer. Its index is derived when it is opened. |
| An entry | `seq_no`, version, external version; per field its number, `valueIndex`, encoded value and literal |
| `buffered.records`, version 2 | Adds `contentSeqNo`. Its sources are patched. |
| `segments_N` | Its user data lists each segment's update files, oldest first. |
| `index/access-profile` | A state file with each index's credits (section 5). It may be lost. |

New formats are written only under cluster version 0.4, with `commit.state` version 3, since a 0.3.0 peer may copy any earlier commit. Update files are read through
`VerifyingDirectory`, and count in `MappingBudget`; `DiskBudget` limits their compactions. **Old segments** take updates and get rows unchanged. Their postings run on `IteratorMatcher` until a merge rewrites them.

## 3. The write side

- **Tables.** Each `MutableSegment` has an `UpdateStore`. A tick's entries become one immutable, sorted table on the heap. A table is merged with the newer ones once it is under four times as large as they are together.
- **Spills.** Once a shard's heap tables exceed a sixteenth of its buffer, at most 4 MB, a thread writes those of the largest segment as one file. Flushes are not involved. Each snapshot holds a reference to its files.
- **Compaction.** A maintenance task merges files by the same rule. Every merge drops deleted documents.
- **Commit.** It links the tick's update files, and writes each segment's heap tables as one more. Recovery and replay to a point need nothing else.
- **Peer copies, scrubs.** `CommitFiles.listFiles` includes the new files, and `openWriter` links them.
- **Local rebuilds, `verify`, gets.** They read patched puts from the tick's reader. `DocumentDigest` adds `contentSeqNo` where it differs from `seq_no`.
- **Backfill, with small records.** Beyond the requested range an update is skipped, as a put is. Inside it, `BackfillWriter` keeps each id's last update apart from
  `recentSeqNos`, applies it at once if the shard has its content, and merges it into the chunk's older put. `models/backfill.pml` checks this.

### Merges during updates

A flush or merge reads only content, and yields a `SegmentSuccessor`: the new `DiskSegment`, its inputs, and their doc maps. The codec passes `MergeState.docMaps` out through
`MergeScope`; a flush has `DocumentOrder`.

1. In the warmer, it calls `subscribeChanges` on each input. That returns the newest live bits and tables, and a `ChangeQueue` of each later tick's deletions and table.
2. It merges those tables through the doc maps into one, maps the live bits, and builds the id filter and the derived indexes.
3. It applies the queues, twice, by the ordinary `tryApplyUpdate` and `markDeleted`.
4. The merge ends, and the next tick starts a flush without changes, which opens a reader and applies the queues again. `awaitFlush` publishes the inputs' last changes, applies the rest, and adopts the segment.

**The policy selects only adopted segments,** so a successor never has one of its own; each adoption calls `maybeMerge`. States are also published every 8,192 records, which covers a backfill.
The next flush discards the successor of an aborted merge. Lucene learns deletions by doc id alone, and only so that merges omit those documents.

## 4. The read side

```java
// index.segment
final class SegmentState {                       // one segment at one tick; immutable
    SegmentContent getContent();
    LeafReader getReader();                      // a TickReader; both of its cache helpers are null
    long @Nullable [] getLiveWords();
    boolean hasUpdates(String fieldName);
    DocIdSetIterator iterateUpdatedDocuments();
    StateKey getKey();                           // opaque; refers to no reader
    Difference compareWith(StateKey earlier, Set<String> fieldNames);
    <V> @Nullable V findVersion(DerivedIndex.Key<V> key);   // null if absent or expired
}
final class SegmentContent {                     // what no tick changes
    ContentKey getKey();
    LeafReader getReader();                      // no live docs; throws for an attribute's values and points
}
sealed interface Difference {
    record Unchanged() {}
    record Changed(int[] deletedDocIds, int[] updatedDocIds, SegmentState earlier) {}   // earlier is valid for those documents
    record Unknown() {}
}
record TickChanges(int[] deletedDocIds, List<DocumentUpdate> updates) {}   // each entry, with its old and new values
interface DerivedIndex<V> extends Closeable {    // one thread at a time
    V applyChanges(SegmentState state, TickChanges changes);
    interface Factory<V> { Key<V> getKey(); DerivedIndex<V> buildIndex(ShardId shard, SegmentState state); }
}
```

**No cache can assume that a segment only loses documents.** A search's reader has no core key. The only map that accepts a `ContentKey` is `ContentCache`, whose loader receives the
`SegmentContent`, and thus no attribute. Any other cache stores a `StateKey`, and must switch over `Difference`. `PackageDependencyTest` forbids `FilterLeafReader.unwrap` and
`getCoreCacheHelper` under `index.search`. A `ChangeLog` of doc ids and old values, up to one per 32 documents, answers `compareWith`.

| consumer | gets updates by |
| --- | --- |
| Lucene's queries; any code without rows | `TickReader` wraps every leaf, and replaces the doc values of updated fields. It gives such a field no points, also in its `FieldInfo`, and no skipper. |
| `ColumnQuery` | It alone may use an attribute's points, and chooses per leaf by that `FieldInfo`, because Lucene takes missing points for no match. `RangeSetQuery` and `exists` read doc values. |
| `ColumnPlan` without a copy | Its candidates are the stored points' matches plus the updated documents, from `TickReader.openCandidates`. |
| Filters, sorts, functions, aggregations | `Column`, or else those doc values. Bounds widen with each update. A field with updates is never monotonic. |
| `_source`, versions, highlights, `fields` | `TickReader` verifies the stored value, and returns it patched, with its new versions and checksum. |
| Ties, `HitAddresses`, source checksums | `CONTENT_SEQ_NO_FIELD`, the stored `_seq_no`; `SortColumn.ContentSeqNo` |
| `_seq_no` in hits and gets; sorts by it, `_doc` and `_shard_doc`; `random_score` | `UPDATE_SEQ_NO_FIELD`, a virtual attribute of `TickReader`. `SEQ_NO_FIELD` is deleted, so each use must choose. |
| `AggregationCache` | On `Changed`, it subtracts both sets as `earlier` has them, and adds the updated ones. A query whose fields are unknown reads all. |
| `TermKeys`, `TermHashes`, field lengths, `UnmappedFieldCheck` | `ContentCache` |
| `ResponseCache` | Unchanged: an update invalidates the leaf, and so the snapshot and its reader id. |

## 5. Access paths

`AccessPaths` is the `DerivedIndex` of a disk segment's rows. The memory segment keeps its own arrays, and uses doc values for a field with updates.

| path | for a single-valued field that is | class |
| --- | --- | --- |
| A packed field | Filtered, sorted, scored by or aggregated: a number, date, boolean, keyword or point | `RowTable` |
| A grouped copy | A keyword or boolean in required `term` or `terms` clauses; a point, by the 24 high bits of its `GeoKeys` key | `GroupedCopy` |
| An ordered copy | A first sort key or in required ranges, and not monotonic in the segment | `OrderedCopy` |
| A column in a copy | Read by the searches that use that copy. Other columns are read from the table. | `SlotTable` |

- **Layout.** A code is an ordinal, or the distance from a minimum, plus 1; 0 is a missing value. An attribute gets two spare bits. Fields fill words of 64 bits by descending credit,
  after the liveness bit. A field with over twice the updates of all others together gets its own word, so that other searches restore nothing for it. A deletion clears only the liveness bit.
- **Escapes.** An array, or a value that outgrows its width, gets the highest code, and is in the field's sorted list of escaped documents at that tick. A search excludes those of its fields,
  and reads them in a second run from doc values. Over 64 outgrown values rebuild the table with a wider field. A field with arrays in over 1 of 1,024 documents is not packed.
- **Choice.** Whenever the planner lacks or uses a path, it credits the estimated saving to that path, per index and node, with a half-life of ten minutes. A path is built once its credit
  exceeds its build cost, 90 ns per row, plus ten minutes of its updates, 0.5 µs each. Without a profile, all eligible fields that fit two words are packed. Segments under 65,536 documents get no copies.
- **One budget.** `search.postings_cache_ratio` bounds all derived indexes, with the 16 bytes per row that a build needs. Paths are admitted by credit per byte, and one evicts another only at twice its rank.
  Eviction clears the versions, and frees the memory through `CopyLeases`.
- **Builds** read a version in a maintenance task, apply the queued changes, and are adopted at a tick. After a restart, the warmer builds the profile's paths for up to 10 s, tables first, and the rest follow.
- **Expiry.** Undo sets took about 450 bytes of heap per changed row. Beyond half of `search.cache_ratio`, the oldest states lose their copies' versions, and then their tables': after about 10 s
  at the highest rate. A running search keeps what it has. An expired state still reads fields without updates from the newest table, with its own live bits.
- **Points in time, and a stalled read point.** An expired state collects its own credits, and gets its own paths by the same rule and budget. They receive no changes. Without them, each page of a scroll by `_doc` would scan the shard.

```java
// index.paths
final class PathVersion {                              // state.findVersion(AccessPaths.KEY)
    int[] listEscapedDocuments(Set<String> fieldNames);
    @Nullable Column findColumn(String fieldName);     // the methods of today's HeapColumn
    @Nullable FieldCodec findCodec(String fieldName);  // its PackedField; values and ordinals to codes and back
    RowTable.Version getRows();
    GroupedCopy.@Nullable Version findGroupedCopy(String fieldName);
    OrderedCopy.@Nullable Version findOrderedCopy(String fieldName);
}
record PathKey(Kind kind, String fieldName, @Nullable String copyFieldName) {}   // FIELD, GROUPED, ORDERED, COPY_COLUMN
final class AccessProfile { void addCredit(long indexId, PathKey path, long savedNanos); }
```

`CachedSegment.findColumn` returns null for a field with escapes, except on the result of `excludeEscapes(fieldNames)`. A caller that knows nothing of escapes is thus slow, not wrong.

## 6. The planner

The batch executor stays, with its rule that doc ids ascend. [planner.md](planner.md) describes how it chooses among postings, the table and its copies.

**Live document frequencies** are cached per term and segment, with a `StateKey`. On `Changed`, `findIndexes` probes the deleted doc ids; on `Unknown`, or if the list is shorter, it is counted.
That took about 100 µs per scored search at 20 million, instead of 440, on a sample that repeats. Counters per term take 1 µs, and half the cores in all, but analyze each deleted source again, which adds 11 µs
to the mean write. Try them second, as a `DerivedIndex` on a `VersionedColumn`, and keep the better on searches that never repeat.

The signatures for fuzzy words move from the postings cache to `ContentCache`, by term ordinal. They must: Lucene's own queries are 1.4 to 2.4 times slower on the new format.

## 7. Merges

A segment is merged with the smaller ones, smallest first, once the result would have **4 times** its live documents, or once **25%** of it is deleted (22 to 28, at random per replica). A result has at most
**8 million** documents, and fits `DiskBudget`. `MergeCodec`'s limit, which counts deleted documents too, rises to 12 million. The limit on the result bounds a merge at a few minutes and about 8 GB; one count and one threshold span all segments anyway. A backfill uses a factor of 16, and ends with one merge of everything.
Old-format segments are rewritten one at a time, largest first, when no other large merge runs. Compressed sources keep the largest input's dictionary, so that its frames are copied. Every replica still merges for itself.

[merge-policy-model.py](merge-policy-model.py) gives documents merged per standard write, mean segments and mean deleted share. Its merges take no time. Today's policy has 2.5, 10 and 12.5% at 2.5 million.

| factor, deleted limit | shard of 3.3 million | of 20 million |
| --- | --- | --- |
| 2, 20% | 2.26; 3.8; 9% | 2.77; 6.7; 10% |
| **4, 25%** | 1.75; 5.2; 12% | 2.09; 9.4; 12% |
| 4, 33% | 1.42; 5.8; 15% | 1.83; 9.8; 16% |
| 6, 25% | 1.74; 6.3; 11% | 1.86; 11.2; 12% |

## 8. Tracks

Each step leaves main working. The minutes are deadlines. Home sends no patch before steps A3 and E3 pass, and until then tests make their own. `core.record`, `AttributeFields` and the backfill's model belong to the work on home, which lands the records first.

| track | owns | steps | deletes |
| --- | --- | --- | --- |
| **A** Updates | `index.updates`; `index.lucene` except E's files; `BackfillWriter` | 1 (20): `UpdateBuffer`, and `MutableSegment.publishState` with `DerivedIndex` calls. 2 (45): `SegmentSuccessor`, for deletions. 3 (70): updates, their files, commits. 4 (90): compaction, backfill. | `repeatDeletions` |
| **B** Rows | `index.rows`, `index.paths`; `CachedSegment`, `SegmentCache`, `CopyLeases`, `HugePages` | 1 (10): move `rows`; rename `HeapColumn` to `Column`; `PathVersion`. 2 (40): table, escapes and copies, forced by tests. 3 (70): credits, budget, expiry. 4 (90): stored profile, paths of old states. | `HeapColumn`'s storage, `ValueIndex`, `CopyKind`, `FieldCopy`, `FieldUsage`; last, `SegmentCache` |
| **C** Planner | `HitSearch`, `search.sort`; `search.execution` except D's files | 1 (35): `RowFilter`, runs, the escapes' run. 2 (60): grouped copies, `RowBatch`. 3 (80): ordered copies. 4 (90): calibrated costs. | `ColumnPlan`'s bucket search |
| **D** Text | `index.postings`; `Term*` and `Disjunction*` plans and matchers, `SynonymPlan`; `ShardTerm`, `CachedShard`, `LiveSearcher`; `MergeCodec`, `VerifyingInput` | 1 (20): move the format, behind the cluster version. 2 (45): matchers and fuzzy signatures on it. 3 (70): the short field first. 4 (90): live frequencies. | `CachedPostings*`, `PostingList`, `PostingsCopier`, `CachedTermsEnum`, `TermLookups`, `TermKey` |
| **E** Readers | `index.segment`; `StoredDocuments`, `ColumnQuery`, `HitRenderer`, `HitAddresses`, `HitOrder`, `SortColumn`, `search.aggregation`; `ShardMergePolicy`, `CompressedSourceFormat` | 1 (10): the types of section 4. 2 (40): `TickReader`, both positions. 3 (65): the caches, `ChangeLog`. 4 (90): merge policy, copied frames. | `LiveDocsReader`, `DeletionLog`, the tiered policy |

Packages depend in this order: `rows`, `postings`, `updates`, `segment`, `paths`, `search.cache`, `lucene`. `rows` needs zeroed memory that is committed on first use, so `HugePages` changes to `mmap`; its build loops need `CpuScheduler.yieldCpu`.
D1 adds `--add-modules=jdk.incubator.vector` to the build, which C1 needs too, and raises `maxChunkSize` above the largest file.
Until B2 replaces them, `HeapColumn` and `ValueIndex` are not used for a field with updates. A2 is the critical path: before it, a new segment's derived indexes are built after its adoption.

## 9. Equivalence tests

The reference is **a plain Lucene index, written anew from a model's sources at that tick,** with Lucene's codec and scorers. It shares neither `TickReader` nor the patches.

| test | track | checks |
| --- | --- | --- |
| `ShardEquivalenceTest` | C | Seeded mappings, queries, sorts, pages and aggregations, between writes, flushes, merges and restarts. Values are missing, arrays, extreme, tied and outgrowing. It reads the newest, a held and an expired tick, with each path forced on, off and at random, and with a budget of 0. It fails if a path was never used. |
| `TickReaderTest` | E | `ReaderDump`, and the matches and counts of range, set and `exists` queries; sources byte for byte, with whitespace, escapes and dotted keys |
| `AggregationCacheTest` | E | A repeated search after an update of a field in its query, filter, key or metric, at ticks in any order |
| `SegmentSuccessorTest` | A | An update, a delete and a new put at each pause of a flush, merge and compaction; an aborted merge; no file left over |
| `UpdateRecoveryTest` | A | Every held tick is committed, copied, reopened and replayed; a flipped byte in each new file; the stored clusters take updates |
| `ReplicaScoresTest` | D | Streamed, backfilled and locally rebuilt replicas agree in scores, ties and digests, with old and new segments mixed |
| `AccessPathsTest` | B | Builds, evictions and expiry beside searching threads; memory returns to 0 |

## 10. Estimates and risks

- **A standard write costs 40 to 47 µs, against a target of 50:** 2 for updates, 2 for deletions, 15 for indexing and flushing, and 21 to 28 for merges. The next step is a deleted limit of 33%, and then one replica merging for all.
- **A listing takes 1.2 to 1.3 kB, and only with `best_compression`:** 460 bytes of source, 330 of postings, 120 of other Lucene data, 120 to 160 of rows and up to 40 of updates, with 12% deleted.
  Compression adds about 0.1 ms to a search, so it stays an option. Without it a listing takes 1.75 kB.
- **The heap still grows with the documents,** by about 15 bytes each, or 600 MB at 40 million. Nine of them are the live bits of 40 ticks and 32 points in time.
- **Phrases may become slower,** since their positions are read through Lucene's cursors, and verifying mapped lists adds 50 to 70 µs per search. Time `review-requests.jsonl` after D2.
- **Readers over 2 ticks behind miss the ratio of 1.2.** Export that distance as a metric. If it is often higher, apply `TickChanges` to the derived indexes when the read point reaches them.
- **An upgraded node searches text about four times slower** until the cluster version has risen and its segments are rewritten, because the postings cache is gone. The changelog must say so.
