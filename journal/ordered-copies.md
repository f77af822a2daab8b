# Ordered copies of fields that change

2027-01-09. **Decision:** packed rows and their copies are updated in place, once per tick, and a reader of an older tick restores
its values from per-tick undo sets. A copy that is ordered by a changing field is a list of unsorted blocks with key bounds. Nothing is folded.
**Undo sets cannot serve a point in time,** so they expire, and old readers use the update files of [shard-storage.md](shard-storage.md).

## The problem

Copies of packed rows by a keyword or geo cell, and a copy by price, each save a quarter to a third of a marketplace search, in a prototype
without writes. But every copy contains the price, and one is ordered by it. They must take 15,000 to 115,000 updates a second, while each
reader sees exactly its tick. The targets are 10 µs per update and replica, and 1.2 times the search CPU without updates.

## The designs

| design | an update | a reader |
| --- | --- | --- |
| **undo** (chosen) | At the end of a tick, each column publishes its old values as one sorted, immutable set, and is then overwritten. In an ordered copy the row moves to a vacant slot of its new block of 512, unless it stays within its block's bounds. Blocks split and merge by the same writes. | Copies a batch, and then applies the undo sets of later ticks, as in a seqlock that repairs instead of retrying. At the newest tick that is one comparison per batch. |
| masked | Sets a bit in a mask that is copied per tick, and adds the row to a sorted delta of every copy. Deltas merge by a factor of 4. At 2% of the rows, a thread folds them into a new base. | Tests the mask for each row that passes its filters, and also searches every delta. |
| pages | The blocks of *undo*, in a copy-on-write tree on the heap, with pages of 512 bytes. | Follows two more pointers. |

## The experiment

[The program](ordered-copies/) has one segment with 12 bytes per row, and five copies: by category, brand, cell, price and `views`. Every copy
contains both changing fields. One thread applies a tick every 50 ms and holds the last 40. Each workload also has 10,500 deletes and as
many creates a second. 1% of the prices are missing. Up to 16 documents at a time have an array or a price beyond 18 bits; they have an escape code,
and a second pass reads them.

Two threads search without pause, in turns: an instance without writes, the newest tick, 2 ticks behind, and 39 behind. A fifth of the searches read
`views`. **A search is only its work on rows.** Postings, parsing and fetching would dilute every ratio.

    ordered-copies/run.sh build && ordered-copies/matrix.sh 20 12 101

Each cell is the range of three runs of 12 s, after 6 s of warm-up, with three seeds. Eight processes ran at once, in random order, on an otherwise idle
AMD EPYC with 32 cores, of an older family than the development machine's. The time per update includes folds, garbage collection, and all creates and deletes. [results.txt](ordered-copies/results.txt)
has every run. **All 38,267 sampled answers equalled brute force** at their ticks, in hits, counts and facets.

| rows, updates per second | design | µs per update | µs per search without writes | ratio, newest tick | 2 behind | 39 behind | longest tick, ms | bytes per row, with 40 ticks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4M, 15k prices, Zipf | **undo** | 5.6-6.0 | 74-79 | 0.99-1.01 | 1.07-1.09 | 1.57-1.69 | 13-22 | 128-129 |
|  | masked | 8.6-13.0 | 73-74 | 1.23-1.24 | 1.22-1.23 | 1.23-1.24 | 15-25 | 220 |
|  | pages | 43.3-47.0 | 137-171 | 1.10 | 1.08-1.09 | 1.09-1.10 | 198-213 | 211-212 |
| 4M, 115k prices, Zipf | **undo** | 2.1-2.5 | 72-88 | 0.99-1.01 | 1.11-1.16 | 2.01-2.17 | 35-46 | 147-148 |
|  | masked | 5.6-6.7 | 74-77 | 1.30-1.36 | 1.29-1.34 | 1.32-1.37 | 59-75 | 429-431 |
|  | pages | 11.8-13.9 | 128-154 | 1.05-1.08 | 1.03-1.08 | 1.07-1.10 | 212-326 | 370-371 |
| 4M, 115k prices, uniform | **undo** | 2.5-3.0 | 76-87 | 1.00-1.03 | 1.12-1.15 | 2.12-2.17 | 36-51 | 151-152 |
|  | masked | 7.0-9.3 | 73-80 | 1.25-1.33 | 1.24-1.31 | 1.28-1.35 | 52-63 | 433-533 |
|  | pages | 14.8-15.8 | 150-170 | 1.03-1.10 | 1.02-1.08 | 1.06-1.12 | 275-312 | 424-425 |
| 4M, 15k + 100k increments, Zipf | **undo** | 2.0-2.4 | 81-82 | 1.00 | 1.12-1.13 | 1.96-2.02 | 31-36 | 142-144 |
|  | masked | 3.6-6.4 | 68-79 | 1.27-1.34 | 1.26-1.32 | 1.29-1.35 | 39-65 | 431-432 |
|  | pages | 13.3-14.2 | 129-156 | 1.10-1.11 | 1.08-1.09 | 1.11-1.12 | 274-330 | 357-358 |
| 4M, 15k + 100k increments, uniform | **undo** | 2.6-2.8 | 76-84 | 1.03-1.05 | 1.15-1.19 | 2.06-2.20 | 36-38 | 154-155 |
|  | masked | 4.7-7.8 | 73-82 | 1.24-1.34 | 1.22-1.33 | 1.24-1.35 | 57-59 | 433-532 |
|  | pages | 15.8-17.5 | 137-162 | 1.13-1.17 | 1.12-1.14 | 1.14-1.16 | 311-319 | 432 |
| 20M, 15k prices, Zipf | **undo** | 7.0-7.9 | 225-321 | 0.99-1.02 | 1.09 | 1.46-1.49 | 10-14 | 121 |
|  | masked | 8.1-10.1 | 226-259 | 1.36-1.42 | 1.34-1.39 | 1.33-1.39 | 40-63 | 208 |
|  | pages | 76.9-94.1 | 469-785 | 1.03-1.07 | 1.02-1.08 | 1.02-1.05 | 697-1575 | 143 |
| 20M, 115k prices, Zipf | **undo** | 2.9-3.0 | 257-286 | 1.01-1.02 | 1.10-1.14 | 1.72-1.87 | 31-45 | 125 |
|  | masked | 3.9-13.5 | 245-302 | 1.43-1.86 | 1.43-1.84 | 1.44-1.80 | 67-175 | 116-218 |
|  | pages | 28.1-32.8 | 498-661 | 1.07-1.13 | 1.07-1.12 | 1.08-1.13 | 2188-2585 | 188 |
| 20M, 115k prices, uniform | **undo** | 3.1-3.7 | 240-309 | 1.00-1.03 | 1.10-1.12 | 1.84-1.87 | 54-76 | 126 |
|  | masked | 5.4-11.8 | 264-283 | 1.33-1.72 | 1.33-1.65 | 1.34-1.66 | 89-760 | 216-317 |
|  | pages | 23.1-30.6 | 429-658 | 1.12-1.17 | 1.11-1.15 | 1.08-1.15 | 2156-2933 | 199 |
| 20M, 15k + 100k increments, Zipf | **undo** | 2.7-3.2 | 235-354 | 1.01-1.02 | 1.09-1.13 | 1.65-1.71 | 31-156 | 124 |
|  | masked | 4.0-10.2 | 239-269 | 1.37-1.69 | 1.34-1.68 | 1.36-1.65 | 103-220 | 116-215 |
|  | pages | 21.1-36.0 | 457-601 | 1.07-1.11 | 1.08-1.11 | 1.09-1.12 | 1847-2927 | 184-185 |
| 20M, 15k + 100k increments, uniform | **undo** | 3.3-3.4 | 246-266 | 1.02-1.03 | 1.12 | 1.70-1.72 | 38-57 | 128 |
|  | masked | 10.3-13.9 | 282-350 | 1.56-1.75 | 1.56-1.71 | 1.58-1.69 | 213-245 | 228-315 |
|  | pages | 22.1-37.0 | 418-677 | 1.10-1.13 | 1.08-1.12 | 1.09 | 1817-2615 | 201 |

Without held ticks, a row takes about 120 bytes in *undo* and *pages*, and 100 in *masked*. Building the table and five copies of *undo* took
8 to 10 s for 20 million rows in twelve runs, and 17 to 19 s in three. A fold of *masked* took 0.9 to 6.3 s there, and needs a second base meanwhile.

### An update's other costs

`run.sh LookupCost 20` uses one Lucene segment of 20 million ids, and 34 million uniform updates with entries of 40 bytes. Three runs, alone on that machine:

| step | ns |
| --- | --- |
| Finding the document by its id term, as today | 1,180 to 1,380 |
| The same by a hash table of content positions, of 6 bytes per document | 460 to 510 |
| Buffering the update, and writing and merging its files (219 bytes written, no sync) | 590 to 640 |
| Reading a value from those files: in order; at random | 21 to 25; 220 to 380 |

**The sum is 4 to 6 µs per update at 115,000 a second.** At 15,000 it is 7 to 10, of which over half of the rows' part is for the 21,000 creates and
deletes. It omits decoding the record, parsing its literals, the id filters of other segments, and commits. The hash table would save 0.8 µs, and is not planned.

### Single runs on the busy development machine

All have 15,000 prices and 100,000 increments a second, by Zipf, and no wrong answer.

| run | result |
| --- | --- |
| *undo*, 40 million rows, **4 GB of heap** | 2.4 µs per update; ratios 1.02, 1.13 and 1.75; longest tick 36 ms; 122 bytes per row |
| A point in time for 120 s, 4 million rows: *undo* | **Its searches cost 11 times as much, and it retains 7.3 GB of heap.** |
| The same: *masked*; *pages* | 1.28 times, and 1.7 GB with the held ticks; 1.14 times, and 1.3 GB |
| *masked*, 20 million rows, folding at 0.5% or 8% | Ratios of 1.56 and 1.67: no fold threshold meets the target. |

The ratios of *undo* in that run of 120 s, by class:

| search | µs without writes | newest | 2 behind | 39 behind |
| --- | --- | --- | --- | --- |
| Rows of text matches; the same with `views` | 30; 46 | 0.98; 1.01 | 1.17; **1.43** | 2.4; 4.0 |
| A brand; facets of a category; cells; a category by `views` | 48; 138; 30; 152 | 1.00 to 1.04 | 1.03 to 1.11 | 1.2 to 1.6 |
| In price order | 31 | 1.03 | 1.16 | 2.2 |
| In `views` order, where the hottest rows crowd the top | 105 | 1.17 | **1.56** | 5.3 |

The copy by `views` grew from 1.19 to 1.51 slots per row in that time. Merging blocks bounds it at 2.3.

## The roofline

A random read and write of memory takes 14 ns when misses overlap, and copying takes 0.1 ns per byte. A price change touches about 17 cache lines: 2 in the
table, 2 in each of four copies, and 7 in the copy by price. That is **0.24 µs, against 2.3 to 2.8 measured** per write at 20 million rows.
In a profile, the binary searches for blocks are 23%, reads of columns 20%, the hash table of pending writes 20%, and finding and freeing slots 9%.
Batching the searches and dropping that table for grouped copies might save a third. It was not tried: all of it is a third of one core at the highest rate.

A fold copies 92 bytes per row for every 0.02 updates, so its floor is 0.46 µs per update. For searches the floor is a ratio of 1, which the newest tick reaches.

## Wrong guesses, and limits

- **"Mask the moved rows and fold a small delta."** That was the plan. Its writer is the cheapest, but searches pay 1.2 to 1.9 times at every tick, also at
  15,000 updates a second. The likely cause is the random read of the mask for each match of a sequential scan. A mask per copy, by position, would avoid
  that, and was not built: it copies five times the bits per tick, and keeps the deltas and the folds.
- **"One mechanism can serve all ticks."** Undo sets grow with time, not with the data.
- **"Small pages make copy-on-write cheap."** Its ratios look good only because its searches cost twice as much before any write. Collecting its pages costs more than writing them.
- **"The id lookup takes most of the budget."** It was 6 µs in a profile of a busy node, and is 1.3 here.
- **A branch in the undo set's filter loop** gave text searches 2 ticks behind a ratio of 1.34 and 1.34. Without it they have 1.19 and 1.17, in alternating runs.
- **The target holds up to 2 ticks behind, for the mix and not for each class.** How far a real replica's readers are behind has not been measured.
- The instance without writes shares the caches and the memory bus with the writer, so the ratios omit that interference.
- *masked* and *pages* are on a heap that grows from 3 to 14 GB. Its growth probably causes their worst folds and ticks; judge them by their best runs.
- A create reuses a deleted row here. In a shard it goes to another segment.

## The classes

They are the package `dev.tidemark.index.rows`, with 33 seeded test cases; [access-paths.md](access-paths.md) describes their use. Each of five injected faults failed some, among them reading the version number before the values. The fences have run only on x86.
