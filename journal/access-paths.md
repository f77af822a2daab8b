# Choosing, building and freeing access paths

2027-01-09. **Decision:** searches credit the paths that save them time, and each node builds those that pay, within one budget. A value that
outgrows its bits gets a saturated code, so the planner needs no second pass. This is section 5 of [shard-storage.md](shard-storage.md), as it was built
in `index.paths`, on the rows of [ordered-copies.md](ordered-copies.md). It replaces the heap copies of doc values and their value index, which assumed that values never change.

## What differs from the design

| design | built | why |
| --- | --- | --- |
| An escape code for arrays and outgrown values, and a second run over those documents | One code for all values below the range, and one for all above it. `Column` looks them up in a short sorted list. A field with an array is not packed. | Codes keep their order, so filters and ordered copies need no special case, unless a bound lies among the outliers. **One array still slows its field in the whole segment,** as in 0.3.0. |
| 64 outgrown values rebuild the table | 1,024 do. At 16,384 the field leaves the table until it is packed again. | An outlier costs only a binary search. |
| A build is adopted at a tick | It replaces the newest state's version. Earlier ticks expire a second later, and then the replaced memory is freed. | An index without writes has no next state. Evictions use the same rule. |
| Without a profile, pack all fields that fit two words | Pack nothing. New fields get new words, and a segment is repacked when that saves a fifth of the words read. | A field pays after about 130 searches, and a guessed layout would soon be replaced. |
| A path needs its full build cost as credit | About an eighth: 2 ns per row for a field, and 8 per row and 60 per change for a copy | 0.3.0 built its columns after 30 reads per million documents. A build delays no response. These values are not tuned. |
| No copies under 65,536 documents | Under 4,096 | At the design's 1 ns per row, scanning a few such segments would cost as much as a whole search. |
| A slot for each of 2^24 cells | A sorted list of the keys that occur | The slots took 64 MB in every segment. |
| After a restart, build for up to 10 s | Until an index's first search, a new segment waits only for its table. | It needs no timer, and the copies are built in parallel while the replica catches up. |
| Copies expire before tables | Both expire together: after 512 ticks with changes, or when the node has since written undo sets of half of `search.cache_ratio` | A limit in bytes alone lets a slowly changing segment's reader fall millions of ticks behind. |
| `SegmentCache` is deleted | It keeps the field lengths, and refers to the paths. | Scores need the lengths, so no budget may evict them. |

## Costs

[PathCosts.java](access-paths/PathCosts.java) has one segment of 4 million listings with nine fields, three grouped copies and one ordered copy, each with its minimal
columns. It ran on 3 or 4 cores of the busy development machine. Each range covers two processes: their first builds, or their six later ones.

| step | first in the process | later |
| --- | --- | --- |
| The table, 28 bytes per row | 306 to 340 ns per row | 72 to 122 |
| The four copies, 97 bytes per row | 646 to 698 | 196 to 459 |
| An update, at 15,000 prices and 10,500 deletions a second | 2.9 to 3.6 µs | 0.9 to 1.5 |
| The same, with 100,000 increments more | 0.7 to 0.8 | 0.6 to 1.0 |

So a restarted node with 20 million listings spends 2 to 7 s of CPU before it serves. Writing 28 bytes per row would take 3 ns; the rest is decoding doc values, numbers twice.
**The first version took 397 to 429 ns per row,** because it made about ten virtual calls per value. It now reads batches, through Lucene's bulk method where a field is dense,
and takes a keyword's bounds from its term count.

The marketplace mix of [planner/](planner/), on 3 million listings, chose 113 bytes per row by itself: category, brand, condition and price in the first word, the date and the position
in the second, and the location in the third, with copies by category, brand, cell and price. Those are the copies of the prototype.

### Fields without paths

[ArraySearches.java](access-paths/ArraySearches.java) searches arrays in 300,000 documents. These are medians and ranges of six alternating runs on the busy machine, in CPU µs per search.
**A term with a range on an array was slower in five of the six pairs.** It has not been profiled; the others are within the noise.

| search | 0.3.0 | now |
| --- | --- | --- |
| Range | 294 (261-333) | 286 (238-323) |
| Term and range | 118 (97-154) | 144 (129-178) |
| Two terms | 43 (36-44) | 42 (36-51) |
| Sort | 116 (80-142) | 115 (97-137) |
| Facet | 229 (207-275) | 239 (186-279) |
| Distance | 1,179 (1,050-1,439) | 1,214 (947-1,364) |

## The reader's distance

On a local cluster of three nodes that shared six saturated cores, with 2,000 writes a second and one node killed, the mean of `search_reader_distance_ticks` was 1.4 and 1.7 on the
two other nodes, and its maximum 20. That is within the 2 ticks that ordered-copies.md needs. It has not been measured at the peak load.

## Wrong guesses

- **"A frozen state can wait for its idle timeout."** A read point that lags beyond the expiry freezes 20 states a second in each segment, and each retained its live bits for a minute. The reference is now weak.
- **"A build can always read the newest state."** After a merge, a point in time keeps only its own state's files open. A build that finds the newest ones closed now expires the segment's ticks, which then get their own paths.
- **"Only a point is a number with a grouped copy."** A boolean's copy was keyed by cell, which `ShardEquivalenceTest` found.

`AccessPathsTest` failed for each of four injected faults: a build that queues no tick, memory that is freed without expiring its ticks, a range that ignores outliers, and an expired state
that shares an updated field.
