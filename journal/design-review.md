# An independent review of the design

2027-01-08. **Outcome:** four reviews and their fixes. The build now checks the package dependencies, and a node runs without the test
equipment. The [fourth](#a-fourth-pass-layout-names-and-the-work-since-d27396d) is current; the other lists under "Left" are as of 2027-01-06.
[resource-budgets.md](resource-budgets.md) has since bounded the file mappings, [aggregations.md](aggregations.md) a gateway's
responses, and [flow-control.md](flow-control.md) a bulk load beside a stalled region.

A reader who had written none of the code followed a write, a search, a restart and a rebuild through `core`,
`transport`, `channel`, `home`, `index` and `gateway`. Not read: most of `rig` and `cli`, the gateway's administration and
verification routes, sort and date parsing, and what was added during the review (TLS, membership, backup, monitoring).

Library assumptions were checked against the sources of Ratis 3.3.0 and Lucene 10.3.1 (those of 10.6 were not available;
the automata were tried on the 10.6 jar), and against excerpts of several RocksDB versions. The use of Netty was read,
but not compared with Netty's source.

## Fixed

The tests of 1 to 3 and 5 to 7 failed before their fixes, and 4 was reproduced on Lucene alone. The consequences for a
cluster come from reading; none was reproduced on real processes. After the fixes, the inputs of 2, 4 and 6 got their
errors from a local cluster, which stayed green.

| | finding | consequence | fix and test |
| --- | --- | --- | --- |
| 1 | Ratis counts every entry that it finds at start as synced, and closes the segment at the next term without a sync (`SegmentedRaftLogWorker.start`, `BufferedWriteChannel.forced`). | A kill between write and sync, a restart, and a power loss before write-back tear a closed segment with committed entries, possibly on a majority (I1). | `LogStorage` syncs every segment first. `LogDamageTest` observes the syncs through JFR. |
| 2 | The CBOR encoder throws on an unpaired surrogate, and an error reason cuts a bad value at 200 characters, also inside an emoji. | Every write of that request gets 503 although the others are saved. In a rebuild the reason is part of the replica's report, so the index node halts. | Lenient encoding; a layout with one is refused. `SchemaTest`, `LayoutsTest`. |
| 3 | `CatalogCache` kept its oldest entry and evicted the second oldest, which is the catalog of a stalled point. | After seven newer catalogs an index node gets no further view, and refetches in an endless loop. | Least recently used. `CatalogCacheTest`. |
| 4 | Lucene 10 does not limit the size of an automaton. `((a{1000}){1000}){1000}`, a 3 MB prefix and a 3 MB range bound each exhausted a 1 GB heap. | One search ends a gateway, or each index node that it fails over to. | Limits on the expanded expression and on the terms. `ReadFailuresTest`. |
| 5 | A relay bounded a replay read by its compressed size, and decoded all of it. | 512 KB of repetitive documents decode to gigabytes, at every restart of a replica. | About 4 MB decoded per read. `SegmentLogTest`. |
| 6 | The gateway charged 8 or 16 bytes per byte of JSON. A tree of nested objects measured 40. | One body within the limits exhausts the heap. | An estimate from the structural characters. `HttpServerTest`. |
| 7 | The response of a read counted against the budget, but was never refused. | A burst of large reads whose client does not collect them exhausts the heap. | 429. `HttpServerTest`. |
| 8 | An append request could name a previous entry that its entries do not follow; see below. | The follower restarts its Raft server. | The leader drops it. `FollowerAppenderTest` covers the check, not the race. |
| 9 | Searches were serialized on the transport's control thread, and a lookup's source filter ran on a data thread. | One large read delays heartbeats and the live stream. | Large bodies and filters run on the workers. `ReadFailuresTest`. |
| 10 | Nothing limited the number of replicas but the catalog's 4 MB. | A catalog that exhausts a node does so after every restart. | `limits.max_replicas_per_node`. `RebuildTest`. |
| 11 | The cache of aggregation terms held two million strings whatever the heap. | Up to a quarter of a 1 GB heap. | A sixteenth of the heap. No test. |

A second wildcard matcher and two unused methods were removed.

## "Unexpected Index: previous is (t:1, i:20) but entries[0].getIndex() == 6"

`LogAppenderBase.newAppendEntriesRequest` reads the follower's next index twice, for the previous entry and for the first
one, under a lock that Ratis also takes to lower it. `FollowerAppender` lowers it through `setSnapshotIndex`, outside that
lock, whenever an inconsistency reply is at or below the match index. Heartbeats have their own stream, so such a reply can
simply be late. Here it moved the index from 21 to 6 between the reads. The same call disabled Ratis's assertion, which is
skipped when the next index is the snapshot index plus one. This is derived from the source; the race was not reproduced.

It cannot corrupt a log. The follower refuses the request before it changes anything, unless the first entry directly
follows its own snapshot. Then the entries continue a committed prefix, which is the leader's too.

## The checked load's timeout

The per-attempt timeout had been cut from 30 s to 4 s for all requests, because a paused gateway used up the test's
deadline. That was less strict: a running gateway could hang requests at a cost of 4 s each, a response that a failover
delayed was never checked, and a write that was abandoned and then conflicted had no position, which exempts it from the
check against watermarks. Now only requests to the gateway that the test has paused get 4 s. They are still sent, so
that gateway still executes old writes when it resumes. The tests that allow no failed request had come to rely on the
4 s, so a later response counts as a failure for them, and is checked as well.

## Assumptions that hold

- A near-real-time reader keeps its files through `incRefDeleter`; `SegmentInfos.commit` syncs its file and the
  directory; Lucene opens outputs with `CREATE_NEW`, so it never writes through a hard link.
- RocksDB's persisted tier skips the memtables after a write without the log, and an atomic flush calls `onFlushBegin`.
- No pool is shut down with interrupts while it uses a `FileChannel`, and the store's lock excludes native calls while
  it closes.

## Left

- On a gateway, responses of index nodes count only once they are merged, and merging runs on the transport's threads.
- The limit on regular expressions is per aggregation, and a search may have 1,024 of those.
- Ratis does not sync the directory after it creates or renames a segment. That relies on the file system making the
  entry durable with the file, as ext4 and XFS do.
- The history gains an epoch per election and is never shortened; every status of a source carries it.
- Each segment maps about a dozen files, so hundreds of replicas on a node may need a higher `vm.max_map_count`. The
  default replica limit was not tried at its value, and only a new index or a rebuild is held to it.
- Written more than once: the error envelope (two), and parsing a body into an object (three). The 40 largest matches of a
  search for duplicates were nearly all option declarations, constructors and test set-up.
- `LeaderTerm`, `Segment` and `Frame` each name two unrelated classes.

## A second pass: Netty, security, membership and backup

Another reader compared `transport.netty` and `gateway.http` with the sources of Netty 4.2.21 (`transport`,
`codec-http`) and 4.2.7 (`handler`; those of 4.2.21 were not available). All of this is from reading. Nothing was found that
loses data or gives a wrong answer.

**Fixed.** Large fetches already shared permits of the node, but each search thread could hold 500,000 buckets, about
100 MB at an estimated 200 bytes each. A search with over 20,000 buckets now takes the same permit, so there is no lock
order. `FetchBudgetTest` covers the waiting, not the heap. The cost: with a 1 GB heap such searches run one at a time, and a
waiting search occupies its thread and notices its timeout only afterwards.

**Assumptions that hold.**
- Every handler that ends a buffer's path is a `SimpleChannelInboundHandler` and copies what it keeps.
- `SslHandler`'s queue counts toward writability, and a drain is scheduled whenever a channel becomes writable, so no frame
  is stranded. A close waits for `close_notify` only as long as configured.
- A connection may change threads after its handshake: `deregister` runs after the current read, and `register` clears the
  executors that the handlers' contexts have cached.
- The HTTP decoder emits no last chunk for a truncated request, so a partial bulk never runs. It refuses `Content-Length`
  together with `Transfer-Encoding`, and discards all input after an error. Decompression is the JDK's, in steps of 16 KB
  that count against the size limit and the budget.
- The key is checked on every request, before routing and before any of the body is kept. Every route that changes state
  or exports the store needs `write` or `admin`, except `_refresh`. The transport and Raft ports need a client certificate.
- A backup waits for a commit and then for the store, so it holds every acknowledged write. Restoring one backup twice
  reuses positions, but each leader's random epoch makes the histories conflict.
- `History.conflictsWith` is directional: it excuses a position before the *other* history's re-seed. Every caller in the
  channel passes the follower as `this`, and `SegmentLog` serves nothing through the re-seed's tick from memory, from
  disk or as a start point, so an excused follower always meets a gap. `Backfill` passes the chunk as `this`, which is
  safe only because it refuses a mark below its own position.

**Fixed later.**
- An `OutOfMemoryError` for a direct buffer in `Connection.drainQueue` lost a frame with the connection open. It now closes
  the connection, as does any failed write. `ConnectionTest`.
- A `deflate` body that names a preset dictionary was treated as no body. It now gets 400. `HttpServerTest`.
- A relay kept a voting set that a restored home had lost. The re-seed now renews each set's version, which also covers an
  empty home. `ReseedPlannerTest` and `RelayReplacementTest` cover the two halves; no test runs both on real processes.
- A lagging relay could follow a restored home; see `backup.md`.

**Left.**
- A read's permit ends before its response is serialized and sent, and a read at both limits takes up to twice its share.
- Two backups at once through one gateway share a lease, so the first fails.
- No simulation of the whole cluster, and no audit, covers a restore.
- Any node's certificate is trusted for every message and for the source that a frame names, also after its removal.
- Not read: the relay replacement inside `MaxRegister`, the certificate authority, and Netty's epoll code.

## A third pass: the speed work since `97da364`

A third reader, also a model that wrote none of the code, read the product's diff for lost data, wrong answers and breaks of
P1 to P5 and I1 to I9. It skipped parts of the memory segment's postings and of the bulk CPU controller. It found nothing
that loses data or gives a wrong answer. Except for the deadlock, that rests on reading; the changed tests are judged in
[test-changes.md](test-changes.md).

**Fixed: a deadlock of merges.** A merge that waited for disk space counted as running in `ConcurrentMergeScheduler`. With
more than half the cores' count of merges over 50 MB in one shard, Lucene paused the largest, which held the space. No merge
of the node that needed that space ended again, and after 16 more Lucene would have stalled the flushes, and so the live
stream (P1). With 1,000 MB free and four cores, merges of 700, 100 and 100 MB were enough. Lucene now pauses none;
`MergeSchedulerTest` failed before. The first attempt to reproduce it passed, because only `createOutput` is rate-limited,
not `createTempOutput`. It was not seen on a cluster.

**Why the rest is safe.**

| change | what it rests on |
| --- | --- |
| Row cache | Only the store's writer fills it, before the position becomes readable. A stale row is at most one write behind, and the sequencer still holds that write. Reopening or replacing the store creates a new cache. |
| Source cache | Its key is the source's `seq_no`, which it checks in the value. |
| Records that the leader does not decode again | An epoch has one batch at each position. |
| Shadow leader | Its log discards entries, and it only reads the store. A failed lookup is a failed result, not an exception on its loop. |
| Held-back writes | Only a request that was not sent, or that a node declined, is held. The pieces of one bulk still go one at a time. |
| Pipelined checkpoints | Chunks are checked and written in order, and the source serves them on one loop. |
| Shared frames and reads | A filter and a range of positions determine a frame, and nothing before a re-seed comes from a cache. |
| The read point's thread | It gets catalogs and ticks in order. A late tick delays a vote, and a late floor is a lower one. |
| Prefetched segments | Only a commit described after the prefetch is imported. A file is kept only if its name, length and checksum match, and all are verified. |
| Flush-only buffers | Every snapshot flushes them first. A failed write of the spill file is an `IOException`, so it fails the replica and does not store the document unindexed. |
| Stem cache | It applies only to ASCII text under analyzers that map each word by itself, and a test compares every language with Lucene. |
| Per-tick search state | It belongs to one immutable snapshot. No search result is cached. |
| Discarding a backfill on a full disk | Only a replica that has never been exact, of a generation that does not serve. |

**Left.**
- A merge that never fits keeps its thread and its segments for ever, and about 18 such merges in one shard stall its flushes.
  Merges now shrink with the free space, which makes that unlikely but not impossible.
- After a region has been stalled for 10 s, nothing limits a bulk load until it drains again.
- The simulation of the whole cluster has no row cache, source cache, shadow leader or disk pressure, so its seeds say nothing
  about them. Each has unit tests.
- A shadow leader that threw on its loop would halt both followers at the same entry. No such input was found.
- Closing a Raft server and resetting its connections read private fields of Ratis and gRPC. Their tests must pass
  after any upgrade of either.
- `ReplicaManager`, `RatisMember`, `ReadPointService` and `Proposer` have grown to 360 to 385 lines.

## A fourth pass: layout, names and the work since `d27396d`

2027-01-08. Another model that wrote none of the code followed a write from `WriteRoutes` to `HomeStateMachine` and from
`ShardApplier` to a held tick, and a search from `ReadRoutes` to `HitSearch` and the two result caches. Not read: Raft, the store, the
channel's streams, the read point, the matchers and the Lucene storage.

### Bugs

| finding | consequence | fix and test |
| --- | --- | --- |
| Each page of a scroll took a new `now`, which also seeds `random_score`. | With date math, a decay or an unseeded random score, a scroll repeated and skipped documents. | The id carries the first page's time. `ScrollTest` failed before. |
| `PUT _mapping` read the mappings and sent them back without a condition. | If a rebuild completed in between, the update could revert its `dynamic` or its templates, or delete its retained generation. The first guess, that it could drop fields, was wrong: the leader refuses that. | The request names the generation that it read, and gets 409. `RebuildTest` failed before; no test races two gateways. |
| Two commands looked up an alias in a response that names the index. | `load` converted no value, so the price `1.234` of a German file lost its thousands. `rebuild --rollback REGION` waited for ever. | They use the response's name. Both cases of `CommandAliasTest` failed before. |
| The mapping's `_source` patterns also applied to the searches of `export`. | After a restore, loading the export replaced documents with partial ones. | `export` reads the stored source. |

Each lies between two features that were built and tested separately.

### Layout

| before | now | rejected |
| --- | --- | --- |
| The client, the loader and the set-up were in `rig`. | The module `tools` | Putting them in `cli`: `rig` needs the client too, and `cli` depends on `rig`. |
| The command line named the rig's commands, so picocli loaded them in every node. | They are services of `rig`, a run-time dependency. `PackageIT` runs a cluster without that jar. | A second main class for `node`, which would leave `load` and `status` dependent on `rig`. |
| The simulated clock, network and disk were in `transport`'s jar. | The module `simulator` | A test jar, which the build of `bin/tidemark` skips although `simulate` needs it. |
| Packages formed cycles in four modules. Most went through a module's root package, which had both the role that uses every package and the settings that every package uses. | No cycle. `PackageDependencyTest` checks it with ArchUnit. | |

### Repeated and dead code

A search for six or more similar lines gave 185 pairs with a side in the new code. Nearly all are constructors, option declarations and the
overrides that Lucene's classes demand. The 13 identical ones are signatures, one-line overrides and test set-up. The error envelope, which that
search cannot see, is now built once.

Counting identifiers found one unused method. Counting accesses in the class files found two more, whose names other classes share.
Every setting is read. No file has 500 lines and no method 70, after two splits in the tests. About 100 names were replaced, most of them
metaphors or verbs without a noun.

### Left

- `now` advances between the searches of a point in time and between the pages of a `_delete_by_query`.
- A search of a point in time bypasses the gateway's limit on calls to an overloaded node. The node still sheds it.
- The two result caches decide separately whether a search depends on the time, one from its JSON and one from the parser. A new
  query that reads the clock must tell both.
- `StreamHeartbeat.headSeqNo` is sent and never read. It stays because the released schema has it.
- `gateway` depends on `index.search`, because it parses a search and reduces its aggregations.
- Some names that many callers use still lack a noun, such as `SegmentLog.append` and `RestTarget.execute`. `Frame`, `History`,
  `RestRequest` and about ten more each name unrelated classes in different modules.
- The harnesses in this directory import the packages of their entries' dates.
