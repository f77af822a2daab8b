# Compressed sources

2027-01-08. **Decision:** `index.codec: best_compression` compresses each source with a zstd dictionary of its segment. It
is off by default: it saves about 30% of the index, and adds about a third to the cheapest searches. [A table of tokens](#a-table-of-tokens-by-default) has since replaced it.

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

## A table of tokens, by default

2027-01-09. **Decision:** from cluster version 0.4 on, `SourceFormat` replaces both the raw values and zstd, whatever the `codec`.

A merged segment of 6.7 million listings took 1,338 bytes each: 944 of doc values, nearly all sources; 259 of postings; 78 of positions; 21 of terms; 17 of points; 14 of ids; and 4 of lengths.
Only the sources could bring a listing under 1.2 kB, and zstd is too slow for 24 hits. The new format replaces each token of up to 15 bytes by a 16-bit code, so decoding is one copy of 16 bytes per token.
The table is trained on 8 MB of the segment, by byte pair encoding in one pass, in 0.6 s. Merges copy the codes, and a shard's segments share one table until a sample compresses 15% worse.

Sizes are of values that were not in the training set. The English ones are 14,000 documentation comments of the JDK, which repeat more than listings would. The machine was busy.

| tokens | listing, 919 bytes | English, 669 bytes | encoding, µs | decoding, µs |
| --- | --- | --- | --- | --- |
| May span words; all 15 lengths are tested | 349 | 179 | 20 to 39; English 14 to 19 | 0.7 to 1.2 |
| **End before a space; the longest is tested first** | 341 | 235 | 18 to 23; English 7 to 8 | 0.9 to 1.1; English 0.5 |
| ... joined after 2 occurrences instead of 4 | 358 | 228 | | |
| ... with 16 MB of samples and two passes | 337 | 233 | | |

In a shard of a million listings under 20,000 writes/s, one simultaneous pair of runs merged a document in 26.2 µs instead of 22.3. Encoding was 8.5% of flushes and merges, or **4 µs per write**.
Its roofline is about a third of that: 170 tokens with two dependent cache misses each. **A wrong guess:** we had expected the smaller writes to pay for the encoding.
Decoding adds at most 24 µs to a search by the table above, less the nine cache lines per hit that are no longer read. Whole searches were not compared.
