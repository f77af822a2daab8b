# Compressed sources

2027-01-08. **Decision:** `index.codec: best_compression` compresses each source with a zstd dictionary of its segment. It
is off by default: it saves about 30% of the index, and adds about a third to the cheapest searches.

## The problem
An index must fit the page cache, and the goal was half the memory for 400 million listings. In a shard of 3.3 million,
doc values, nearly all of them sources, are 3.5 of 4.6 GB.

## Codecs
`SourceCompression.java` compresses sources one by one, with a dictionary trained on others. The English sources are 370
descriptions of Debian packages, whose shared paragraphs flatter a dictionary. Times are the range of four rounds on
listings, on a busy machine.

| codec | listing, 894 bytes | English, 479 bytes | compression, µs | decompression, µs |
| --- | --- | --- | --- | --- |
| zstd, no dictionary | 577 | 306 | 8 to 14 | 3.2 to 7.8 |
| **zstd level 1, 32 KB dictionary** | 435 | 170 | 6 to 11 | 2.7 to 5.3 |
| zstd level 3, 512 KB dictionary | 403 | 166 | 10 to 18 | 2.8 to 8.0 |
| Lucene's LZ4, 48 KB dictionary | 585 | 210 | | 2.5 to 6.6 |

The guess was that LZ4 would decompress much faster. Lucene's does not, at this size.

## In a shard
`aggregations/CodecHarness.java` loads a million listings with each setting, once, and then searches the two shards in
turns. Three quarters of the listings were in segments large enough to be compressed. The threads were not pinned and the
load average was above 100, so the times are rough.

| | default | `best_compression` |
| --- | --- | --- |
| Index bytes per listing | 1,451 | 1,030 |
| CPU µs per listing loaded, with merges | 141 | 153 |
| CPU µs per standard search | 162, 117, 158, 90, 102 | 201, 155, 145, 186, 137 |
| CPU µs per marketplace search | 674, 622, 559, 405, 507 | 897, 754, 651, 542, 559 |

So compression alone does not halve the memory, and the cached postings are not affected by it.

The dictionary belongs to the segment, so commits, peer copies and checksums need no change. The price is that each large
merge decompresses and compresses its sources again. Segments under 100,000 documents are exempt, which keeps flushes as
fast as before. Only an index with the setting needs Tidemark's classes to be read.
