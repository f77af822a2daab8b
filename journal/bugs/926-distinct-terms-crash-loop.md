# 926. Saved documents with many distinct terms ended every node

**Found by** an independent model tester of crashes and stalls, on real processes.

**How it showed.** 18 documents of 1 MB of distinct words, in 48 shards, ended three nodes with 1 GB of heap. Each restart replayed them, and ended again.

**Cause.** A buffer's limit was checked after a whole document, which can take a hundred times its source. Every shard did so at once, each flush ran beside the next buffer, and each held tick retained its buffer. The next buffer also kept the vocabularies of the oversized one.

**Fix.** The arrays of a buffer and the fields of a document announce each allocation first (`DocumentHeap`). Beyond twice the buffer's limit, and at least 2 MB, the thread takes one of the node's permits (`OversizedBuffers`): one per 256 MB of the pool, and separate ones for backfills, which yield their cores.
It keeps the permit until the buffer is on disk, so no snapshot retains it. The loader's threads follow the same rule. A commit whose unflushed records exceed the limit, as one of 0.4.0 can, is copied to disk when it is opened.

**Rejected.** Reserving a bound from the source's length and the analyzer's largest expansion. With synonyms or shingles that bound is thousands of times too high, so ordinary documents would have been indexed one at a time.

**Cost.** Oversized documents are indexed one at a time on a small heap, and each waits for its flush, so they add to the lag of all indexes. One document of 2,000,000 distinct terms still needs its heap at once.

**Test.** `OversizedBuffersTest`. The script passed in both of its variants.
