# The one-pass segment builder

2027-01-10. **Decision:** a partition of a local rebuild is written as one final segment, straight from a snapshot of the old shard. Only the fields that the change
affects are parsed and analyzed. The others, the sources and the ids are copied, or hard-linked if the doc ids stay. [pinned-rebuild.md](pinned-rebuild.md) decides who builds what.

## The problem

The backfill of 0.5.0 decoded every source, indexed all fields into small segments, merged those, and compressed the sources again. Flushes, merges and compression were 60% of its
70 µs per listing, and it needed 3.2 times the shard's size on disk. Changing one analyzer, or only the shard count, cost the same as changing everything.

## The design

| step | what it does | code |
| --- | --- | --- |
| Compare | Gives each field a signature: its parameters, its analysis components, and the paths that copy to it. A field whose signature differs is affected. Any unknown setting affects all. | `AffectedFields`, `BuildPlan` |
| Select and sort | Reads the range's id terms, and orders the documents by the new index sort. This fixes the doc ids. A changed sort key is parsed in a pass of its own. | `Selection`, `DocumentSorter` |
| Index | Threads take consecutive documents, parse only the affected fields, and write *runs* of up to 16 MB to temporary files. | `RunIndexer`, `Run` |
| Write | Threads take whole files. A term's list is the concatenation of its runs, or the merge of the old segments. Both reach the one postings writer in blocks of 64. | `SegmentWriter` |
| Assemble | Renames the partitions' files by hard links. No file of a segment contains its name. | `PartitionCommit` |

- **Attribute updates are folded** into the doc values and points, so searches of a new segment have no overlay. The sources are copied without their patches, so each updated
  document keeps an entry, which has no doc values.
- **Points are derived from doc values** where a field has both. That includes the updates, and avoids reading the whole tree of the old shard for each partition.
- **A document that cannot be indexed** loses its sort keys and its copied fields too. The build notes all such documents, and starts again with every field affected.
  A source that already has one is never copied from.
- **A changed index sort indexes everything again.** Copying would have to sort each list of postings.
- **Links keep the old segments,** with their deletions. Norms and lengths are rewritten. So are all doc values and points if an affected field had either, because Lucene cannot read
  those files without the old info of each field. The postings of a replaced field stay in the linked file until the next merge.
  A linked segment keeps its Lucene id. The guess that no cache depends on that was wrong: see [bug 2000](bugs/2000-linked-segment-shares-caches.md).
- **Built segments are not merged** while their generation does not serve.
- **The heap** is 80 MB per thread, and at most 32 bytes per document and thread. Of the old shard it has 1.5 bits per document, and the packed field lengths.

## Measurements

Both sources were written by 0.5.0, and have deletions and attribute updates. *Listings* are 2.4 million of the benchmark's, in seven segments. *Products* are a million documents of another
mapping, in six: arrays of real titles from CraigslistBargain as text, `copy_to`, a unique keyword, `nested` and a vector. A partition is a quarter of the listings, or half of the products.

The figures are per document of the result, as the lowest and highest of three rounds, in which both versions ran side by side. CPU time omits the JIT compiler. **The machine was shared,** and 0.5.0
took 70 µs when it was quieter, so the ratios say more than the times. [run.sh](one-pass-builder/run.sh) runs similar jobs on an idle machine, which has not been done.

| change | method | listings: CPU µs | bytes written, peak | products: CPU µs | bytes written, peak |
| --- | --- | --- | --- | --- | --- |
| `english` for `description`, and a split | The backfill of 0.5.0, whatever the change | 94 to 108 | 3,670, 2,750 | 84 to 95 | 3,080, 2,230 |
| | The builder, in a new JVM | 29 to 31 | 1,290, 1,290 | 28 to 31 | 1,050, 1,050 |
| | Its next partition | 24 to 28 | The same | 20 to 25 | The same |
| | With every field indexed again | 33 to 39 | 1,540, 1,530 | 32 to 38 | 1,450, 1,450 |
| A split alone | Copying | 17 to 19 | 850, 850 | 11 to 14 | 840, 840 |
| Another index sort | Every field | 32 to 37 | 1,540, 1,530 | | |
| `english` for `title` | Links | 6.3 to 7.0 | 130, 68 | 4.7 to 5.7 | 60, 31 |
| `english` for `description` | Links | 13 to 16 | 770, 355 | | |

A result has 830 to 850 bytes per document either way. Every copy repeats a link, while a partition is built once per region.

Live puts, with their flushes and merges, took 72 to 87 µs against 68 to 84 in 0.5.0, which is no difference. Four threads built all 2.4 million listings as one segment in a heap of 450 MB.

## Each change's own gain

These are from a shared machine, whose repeats differ by up to 30%. The first five rows are profiles of four builds of a quarter of the shard, with `english` for `description`.

| change | µs per listing |
| --- | --- |
| The first version, which used the flush's inversion and Lucene's `PostingsEnum` | 32.0 |
| All of the next three | 22.0 |
| Stored field lengths, instead of counting them with a cache miss per posting; postings in blocks | The writer: from 9.5 to 3.4 |
| Runs with four bytes per occurrence, written in bulk | Writing runs: from 3.8 to 1.7 |
| A scan of the runs' term prefixes instead of a heap | Merging terms: from 2.3 to 1.4 |
| The word cache for custom analyzers of `standard`, `lowercase` and filters of single words | Analysis alone: from 20.7 to 3.9 |
| The word cache for the ASCII parts of a text, here with one curly quote per 30 words | Analysis alone: from 21.0 to 8.0 |

The last two apply to live writes too. The generator's text is all ASCII and its analyzers are built in, so the benchmark had never shown them.

**Yielding.** The first version ran for up to 320 ms between two yields, in Lucene's writers of doc values and points. Its iterators now yield. Sorting a run's terms and filling a dictionary's hash table
still take up to 110 ms without one.

## What did not help

| attempt | result |
| --- | --- |
| Finding word boundaries in bit masks of 64 characters, without a branch per character | From 1.4 to 1.1 µs, which is 1% of a build |
| Decoding 512 KB of sources at a time, so that the token table and the vocabulary take turns in the cache | From 2.30 to 2.25 µs |
| Moving each found word to its home slot, and resolving home slots without a branch | Within the noise |
| Prefetching the encoder's buckets for the next 64 words, for merges that compress sources | From 9.6 to 11.1 µs. The guess that its lookups wait for cache misses was wrong. |

**What stands in the way.** After these passes the profile is flat. Of 22 µs, analysis takes 4.7, the postings writer 3.4, scanning the old shard's other postings 3.0, decoding sources 2.3,
parsing 1.8, runs 1.7, doc values and points 1.6, and copying sources 1.0. The scan grows as partitions shrink, because each reads all lists of the old shard.

## Checks

- `BuildEquivalenceTest` compares every method with a direct load: each document's terms, positions, norms, doc values, points and source, and searches with scores and aggregations,
  before and after further writes. It passed 70 further seeds, which are 1,800 changes.
- `AffectedFieldsTest` checks the comparison alone, on 2,000 changes in a few seconds. Of eleven planted omissions, the two seeded tests found ten. Disregarding the indexing version
  fails only a directed case, because the other signatures cover most differences between versions.
- `StoredSegmentsTest` builds from the segments of each release.
- [DigestCommit](one-pass-builder/DigestCommit.java) gave the same digest for the backfill of 0.5.0 and for two methods of the builder, with 601,000 listings and with 250,000 products.

## Not done

Chunks from home still use `ParallelLoad` and the final merges. They could be stored without fields, and built once their range is complete. That would move their analysis from
during the transfer to after it, where the final merges are now.
