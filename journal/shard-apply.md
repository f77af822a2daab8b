# Applying the stream to a shard

2027-01-06. **Decision:** a commit is made from a held reader, by hard links, so the writer never commits.
[memory-segment.md](memory-segment.md) supersedes the flush at each tick and its measurements, and
[lag-after-faults.md](lag-after-faults.md) bounds the ticks that a replica skips.

## The problem
A replica must open a Lucene reader at exactly each tick, ten times a second, and always keep a durable commit at or
before the region's read point. The refresh is on the critical path of every write's lag, so nothing slow may precede it.

These demands conflict in `IndexWriter`. `commit()` stores whatever the writer holds, and a writer that applies records
as they arrive is always past the read point, usually between two ticks. When a region is cut off, the writer even
*stays* between two ticks, so it can never commit the point that it must pin.

## Commits are made from readers
| option | why not |
| --- | --- |
| Pause the writer at a tick and call `commit()` | `prepareCommit` syncs every new file. The equivalent work takes 310-610 ms here: three to six ticks. The commit is also past the point, so older ones must be kept until the point passes it. |
| Resume the writer as soon as the commit has flushed | Lucene has no public hook for that moment, and it still cannot pin a tick that the writer has passed. |
| **Copy a reader** (chosen) | |

The writer lives in a scratch directory and never commits. A commit hard-links the segment files of a held reader into a
new directory, writes that reader's deletions and a `segments_1` beside them, syncs, and writes a state file last. The
result is an ordinary Lucene index. Any held tick can be committed at any later time, on another thread, so the rule is
simply "every 5 s, commit the published point". The same directory is the pin before a catch-up, the progress record of
a backfill and the unit of a peer copy. An idle shard replaces only the state file, so its replay floor advances too.

The price: the data directory needs hard links, and a writer that uses soft deletes or doc-values updates would need more
code in `CommitFiles`.

Every failure has one treatment: discard the writer, verify the commits, delete the corrupt ones, and start as after a
restart. So a failed `fsync` is never retried on the same file. The newest commit is also verified in the background,
at 8 MB/s on average; [disk-faults.md](disk-faults.md) covers the checks on reads.

## Which ticks to open
Of the ticks in its queue, a replica opens the one with the highest level, and then chooses again. That one rule skips
only low levels and always ends at the last tick. A point that the replica has passed and no longer holds is replayed in
a second, temporary writer; rewinding the main writer would discard a backfill. On an overloaded cluster the point
stalled for over 500 ms now and then, and replicas that had skipped it began such replays; now they wait 5 s if a peer
holds it.

## Measurements
One shard of 1 million standard listings, 375 mixed writes per refresh, a commit every 50 refreshes, 500 refreshes
after 400 of warm-up, back to back. CPU is the whole process: merges, GC and JIT included. The machine was
oversubscribed (load 50-100 on 32 cores), so compare only within the table. Three runs each; the variants of a run ran at
the same time.

| variant | CPU µs per write | refresh p50 ms | refresh p99 ms | segments |
| --- | --- | --- | --- | --- |
| merge floor 0.25 MB | 246, 249, 264 | 32-38 | 52-79 | 30 |
| floor 1 MB | 227, 239, 246 | 33-40 | 50-83 | 27 |
| **floor 4 MB** (chosen) | 232, 235, 260 | 33-38 | 50-79 | 21 |
| floor 1 MB, 16 segments per tier | 213, 228, 230 | 35-39 | 54-87 | 43 |
| floor 1 MB, `NRTCachingDirectory(4, 16)` | 211, 222, 236 | 28-32 | 49-76 | 27 |

Of about 240 µs, adding the document takes 34, the refresh 90, closing old readers 4 and commits 5-7; the rest is mostly
merges. In a profile, writing postings takes 27% of the samples in the flush and 34% in merges. A 375-document segment has
few postings per term, so this is a cost per term, paid again at every merge level. No setting removes it. Searching
recent documents from memory and flushing once a second would; [memory-segment.md](memory-segment.md) later did that.

## Not done, and why
- **`NRTCachingDirectory`** saves about 7% of the CPU and 5 ms per refresh. It also adds a second `IndexInput` class to
  the call sites of searches, which are most of the cores, and that cost has not been measured.
- **Skipping the delete lookup for version 1** is unsafe: an external version may be 0, so version 1 can replace a
  document. All delete lookups take 6% of the profile, and creates are 15% of the writes, so the gain would be 1%. A
  backfill into an empty shard does skip it.
- **Lucene's query cache** is off. It does not cache term filters, and caching a range means evaluating it on a whole
  segment, which a query that terminates early never does. This is reasoning, not a measurement.

## Bugs
- Closing a writer logged `NoSuchFileException`. Rollback returns to the commit that the writer started from and deletes
  its files, which merges had already deleted. The unit tests hid it, because it was only a warning.
- A node that restarted during a rebuild failed its new replica again and again. The replica inferred "this snapshot ends
  a backfill" from the absence of a commit at its tick, which was also true of a commit that it had just retired, and
  tried to commit a snapshot that had no writer. The feed now says so explicitly. The simulation had healed such failures
  silently; it now rejects any failure of a replica whose disk has had no fault.
- A replica that had moved was never deleted under load. It waited for its successor to hold the point, but reports are
  up to 250 ms older than the point. Found by reading; the simulation had no such delay, and now has.
