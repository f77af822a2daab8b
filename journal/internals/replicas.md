# Outages and replica recovery

Two cases need an operator: a disk that is too small, and a node that never returns, if no other
[can take over its duties](../../docs/membership.md#a-node-that-stays-down). `GET /_replication` and `bin/tidemark status` show each region's state.

## A region is cut off
The region answers from its last read point. `lag_ms` grows, and after `stale_after` responses are labelled stale. What
follows the reconnection depends on whether home's channel (`channel.retention_bytes`, `channel.retention_time`) still
holds the missed records.

| missed records | state | what happens |
| --- | --- | --- |
| Retained | `replaying` | The region replays them, and its watermark rises steadily. |
| No longer retained | `backfilling` | One replica of each shard fetches the changed documents and tombstones from the home store, each once. The others copy its files. The old read point serves throughout, also across restarts. If every copy of a shard stays down for 45 s, the other indexes finish without it. The watermark jumps when two replicas of each shard have committed the result. |

A second outage during a backfill keeps the work done: the copied ranges fetch only what has changed since. A region that
missed a rebuild first catches up the generation that home names for it, and then builds the newest.

During a backfill, allow disk for two copies of each shard.

## A replica is lost
| event | recovery |
| --- | --- |
| Restart, power loss, or an old copy of the disk | The replica verifies its last commit and replays from it. If the relays lack those records, it is restored like an empty one. |
| Empty disk, or a newly placed replica | It copies the commit of a peer in its region, two shards of an index at a time, those that serve first. If no peer has the shard, it backfills from home, and its index answers 503 in that region meanwhile. |
| Corrupt file | The node logs the file's name, stops serving that replica, deletes the corrupt commit and restores it. |
| I/O error or full disk | The node logs the file, and the replica keeps answering from its last readers. It retries after 0.5 s, backing off to 16 s. If every copy of a shard fails, its index turns stale, or answers 503 if [another index moves the read point](../../docs/architecture.md#what-the-read-point-waits-for). |
| Hung disk, or no inbound connections | The node counts as down, after 10 s or 0.7 s, and health names it. |
| Under 2.5% and under 256 MB free | A shard that is over ten times the free space fails at its next flush, as on a full disk. Smaller shards keep that space and continue. |
| Nearly full disk: under 10% and under 1 GB free | The node logs a warning, and pauses the backfills and copies of generations that do not serve, until 1.5 times that is free. Under half of it, it deletes their replicas one by one, finished or not, and keeps no old commit for a peer's copy. After a minute of any pause, it deletes the paused copies too, and after five minutes the backfills. It restores them when the pause ends, unless it has [abandoned them](rebuilds.md#too-little-disk-space). |
| Disk of another history | The node logs the mismatch and deletes the commits before it serves from them. |

## Corrupt Lucene files
| when | what is verified |
| --- | --- |
| A start, a peer copy, a refresh or a merge opens a file | The whole file, before any search uses it |
| A search reads a 4 KB block | That block, unless it was verified within `index.block_verification_interval` before the search arrived |
| A search looks up a term, or reads a list of postings of up to 4 KB | That entry or list, against its own checksum, in every search |
| A field is packed into the [search cache](../../docs/search.md#search-cache) | Its blocks. Searches then read the rows, which damage to the file cannot affect. |
| A search returns a document | Its stored id, version and source, and that they belong to that document |
| A read throws an unexpected exception | The replica's newest commit, at once |
| In the background | The newest commit, in steps of up to 512 MB and at 8 MB/s per replica on average |

A replica that receives an attribute update for a document version that it lacks has diverged. It logs an error, deletes its files, and is restored from a peer or from home.

A search that meets a mismatch is answered by another replica. Three cases remain in which damage can affect an answer:

- A byte changes in memory, or is overwritten by another program, during a search or within that interval before it.
- The same happens within a second before a refresh or merge reads the block. The effect then ends when the next
  verification of the file fails the replica, unless a merge has replaced the file first.
- Memory corrupts data before Lucene has computed its checksum.

The block checksums take 2.5 MB of heap per GB of open files. They cost about 5% of the search CPU; see
[the measurements](../file-pages.md).

## Files
An index node keeps each replica in `index/<index id>-<generation>-<shard>/`. Each `commit-N` directory is a Lucene
index, its attribute updates in `updates-ID`, the unflushed documents in `buffered.records`, and `commit.state`; `scratch-N` is the writer's and is discarded at a restart. `index/partitions-…/` has the [partitions](rebuilds.md#partitions) of a rebuild. They share files through hard
links, which the file system must support.

## A shard

Lucene segments hold documents as they were indexed. Everything that changes later lies beside them, and a `SegmentState` combines both for one tick.

| change | is searchable in | reaches the disk |
| --- | --- | --- |
| A put | A segment in memory | By a flush, within 10 s or 64 MB. A flush starts at a random 80 to 100% of either limit, and until the limit waits for the node's other flushes. |
| A delete | The segment's live bits | With each commit |
| An attribute update | An immutable table per tick and segment, sorted by doc id. Tables of similar size are merged, and a document's newest entry counts. | With each commit, and in update files once the shard has 4 MB on the heap |

An update that changes anything else in this generation, such as a key of the index sort, is indexed from the patched source.

A flush or merge copies only content. Its result takes over the inputs' deletions and updates through the doc maps, builds its [search cache](../../docs/search.md#search-cache), and then replaces them between two ticks.
Segments are merged once the result has four times the size of the largest, once about a third of one is deleted, or once searches have lost as much CPU time to them as the merge takes. A busy shard thus has fewer segments.
A commit is one tick: it links that tick's files, and writes what was on the heap.

In the code: `BufferedIndex`, `MutableSegment`, `UpdateStore`, `FlushSchedule`, `Flush`, `SegmentSuccessor`, `DiskSegments`, `CommitFiles`, `TickReader`.

## The read point

The column of a fresh region also applies after a timeout, and to a shard that the point has already passed by over 40 ticks and by more than its progress of the last 2 s, up to 200 ticks.

The deletion of an index counts as another index, up to the first tick after it. It passes a cutover to a lost shard only if the relay knows that the cutover came first. An index with a lost shard does not. The shards of a restored index backfill without holding the point. An index with a shard that has been passed returns 503. A replica that is 200 ms behind another of its shard is not awaited until it has kept up for a second.
An index node counts as down when it has not reported or heard from a relay for 0.7 s, or a write to its disk has not returned for 10 s.

In the code: `PointProposer`, `CandidateSelector`, `ReplicaTable`, `WaitPolicy`. `WaitPolicyTest` reads the [table](../../docs/architecture.md#what-the-read-point-waits-for).

## Threads

Each role has one event loop, which owns its protocol state and never blocks. Netty's threads carry the connections. On an
index node, one `CpuScheduler` runs everything else, in these classes:

| class | work | rule |
| --- | --- | --- |
| `apply` | Live records, snapshots, flushes, spills of updates and smaller merges of a serving generation | Never waits. A backlog of searches leaves it the cores that it needs, up to half. |
| `search` | Searches and lookups, on at most `search.threads` | Yields to `apply` between reads. A later round precedes new reads. [Cost classes](../node-resources.md#shedding) share the threads equally. Once one has queued for 25 ms throughout a second, and over eight reads per thread wait, its reads get 429 if they would wait 50 ms. |
| `storage` | Commits, scrubs and peer copies of a serving generation | Eight threads |
| `maintenance` | Merges of 512 MB or more, merges of update files, and backfills, of a serving generation | Yields every 0.25 ms to the classes above and to all other threads. It keeps a sixteenth of the cores. Its large merges also sleep for queued searches as `background` does. |
| `background` | Everything for a generation that neither serves nor is kept for a rollback | Yields likewise, and sleeps while a search has been queued for 10 ms. It keeps `rebuild.cpu_ratio` of the cores, or half while a step of its live records has taken over 200 ms and no search is delayed. It does not yield while a live record waits for its permit for an oversized document. |

Yielding is cooperative, so all of these threads have normal priority, and running tasks change their class at a cutover. A lasting
search overload slows a rebuild, and does not stop it.
