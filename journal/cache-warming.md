# Warming the search cache

2027-01-06. **Decision:** the storage warms the frequent fields of each segment where it is created, in free memory only.
[batch-executor.md](batch-executor.md) has since moved the postings off the heap.

## The problem

On separate machines, at 30,000 writes/s and 4,500 searches/s (4c07674), about 4,700 searches got 429 in the 5 s after a
region's cutover, and 3,000 when a catch-up made the read point jump. The [heap copies](search-speed.md) were built only
after searches had read a segment, on one thread. In both cases all segments were new at once.

A local cluster (150,000 listings, 600 searches/s, one run) showed the mechanism. The builder thread was idle during the
rebuild, and used 236 ms of CPU in the two seconds of the cutover. Search threads used 320 and 327 ms per second then,
against about 275 before and after. At that size no search failed.

## The design

- **The storage warms each segment where it is created**: after a merge, after a flush, when a commit is opened, and
  between committing a backfill's result and reporting it. The work runs inside blocking tasks that already existed, so
  the protocol has no new state or event, and the simulation is unchanged. Shards warm in parallel. Warming only at the
  end of the backfill would miss the segments that are flushed while the generation waits for its cutover.
- **Only frequent fields**: 1,000 segment reads in the current or the previous minute, per index and node. Otherwise one
  search on descriptions would make every new segment copy them.
- **Only free memory.** A search that needs memory drops warmed copies that nothing has read. One call starts no build
  after 10 s, and takes small segments first.
- **Copies are keyed by Lucene's segment id.** A copied replica opens the same files twice, as a commit and as a writer.
  Both may serve, and they now share one copy.

## Measurement

One JVM without a network: 600,000 listings with one-letter descriptions, in 6 shards and 48 segments, and the standard search
mix. Each trial has a new cache, searches a small old generation, and then the new one. Builds that searches request are
held until the first 1,000 searches have ended, so the first row is the cost of a wholly cold generation. Thread CPU, on a
machine with a load average above 100. The variants alternated; the first of six rounds, with a cold JIT, is omitted (975
against 131 µs).

| | not warmed | warmed |
| --- | --- | --- |
| First 1,000 searches, µs each | 465, 461, 329, 430, 405 | 196, 113, 72, 95, 122 |
| Next 1,000, after all builds | 202, 122, 150, 172, 127 | 147, 114, 72, 100, 90 |
| Builds before the first search, ms | 0 | 652, 663, 525, 499, 523 |
| Builds after it, ms | 586, 476, 553, 566, 642 | 46, 31, 29, 33, 35 |

So a cold generation cost about 3.5 times as much here, for a build of about 1 s of CPU per million listings. Two of six
copies per segment were still built late. In a smaller run one was: the facet's column, which had only 332 reads on the
tiny old generation.

The local cluster's run with warming was unusable, because its cores were overloaded. That the 429s are gone on separate
machines has not been measured.

## Left

- A node that has not searched the index, such as a restarted one, knows no fields and warms nothing.
- Large segments that were created before a field became frequent are not warmed later.
- The term numbers of facets (`TermKeys`) are still filled by searches.
- If both generations do not fit, the rest is built after the old one has been deleted.
