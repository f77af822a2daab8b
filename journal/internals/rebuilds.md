# Details of rebuilds and definition changes

## Sources

| `source` | documents come from | WAN traffic |
| --- | --- | --- |
| `local`, which `auto` prefers | The region's active generation, as partitions. From home for a shard with a range that no node can build for 30 s, and below cluster version 0.6. A replica that misses part of the stream before it is exact starts again, up to three times; any other fetches the changes from home. | Only in those cases |
| `home` | The home store | One copy per region, in the capacity that live replication leaves |

### Partitions

A partition is a commit with one hash range of a new shard, built from one snapshot of one old shard. See [the design](../pinned-rebuild.md), and [how one is built](../one-pass-builder.md).

| step | rule | code |
| --- | --- | --- |
| Polling | Every 200 ms, an empty replica asks its peers and the nodes of its old shards for their partitions and builds. A report counts for 3 s. | `PartitionCollector`, `ReportTable` |
| Dividing | An old shard has one partition for every four build slots of its nodes, of at least 100,000 documents and at most `rebuild.partition_documents` and 4 GB. A slot has up to four threads, with 96 MB of heap each. | `PartitionPlanner`, `BuildLimits` |
| Assigning | The first collecting replica in placement order gives each missing range to the least loaded node that has a current snapshot of it. | `PartitionPlanner` |
| Linking | If the shard count is unchanged, a replica whose node has the old shard builds all of it by itself, with hard links to the unchanged files. It does so if that takes at most half of the CPU time of a build, or if a build would not fit. | `PartitionHost`, `ShardStorage.prefersLinks` |
| Repeating | An idle node repeats a build that has taken 5 s more than twice the median time per document. The slower one is cancelled. | `PartitionPlanner` |
| Fetching | A replica fetches two partitions at a time, each at up to 315 MB/s, and links those of its own node. One that has none yet, or would need a new build, copies an exact peer instead. | `CommitCopy` |
| Replaying | The assembled commit is at the oldest partition's tick, and is exact from the newest one's. | `ShardApplier`, `PartitionFilter` |
| Deleting | A node keeps a partition for 30 s after the last request that lacked it, and for 90 s after a restart. | `PartitionSet` |

### From home

One replica of each shard indexes the documents. The others prefetch its commits inside the region, at up to 105 MB/s each, and index live
writes only once the region has built every shard. If the indexing replica is lost, another continues from the last commit that it has fetched,
which is about a minute old at most. A shard is indexed by one thread and flushed by another, so two or more shards per node use the cores best.

All work for the new generation is [background work](../../docs/architecture.md#threads): its builds, live writes, flushes, merges and peer copies. It
uses the cores that searches and the serving generation leave idle. It keeps `rebuild.cpu_ratio` of the cores whatever the searches need. A generation that is
kept for a rollback has the priority of a serving one, so a rollback also works while searches overload the new layout.

## States

| state | meaning |
| --- | --- |
| `building` | The region copies documents, and applies live writes to both generations. |
| `paused` | An operator has paused the region. It cancels its running builds, keeps the finished ones, and requests no chunk or file. Replicas that have a writer still apply live writes. |
| `ready` | Every shard is committed, read into the page cache and the [search cache](../../docs/search.md#search-cache), and current. |
| `active` | Reads use the new generation. The region deletes the old one, unless it keeps it for a rollback. |
| `failed` | The new mapping rejects a stored document, which `error` names. Fix or delete it, and start again. Or no node of a shard has [disk space](#too-little-disk-space) for it. |
| `aborted` | The old generation continues to serve. |

A region does not wait for every replica:

| replica | the region is ready without it |
| --- | --- |
| Down or failed | After 10 s in which all others are current, and each shard has one |
| Behind | 60 s after each shard first had two or more current replicas, and more of them than lagging ones |

Every 30 s the leader [logs](../../docs/monitoring.md) the replicas that a cutover waits for, and their nodes log what each is doing.

`eta_ms` extrapolates the indexed documents, and adds a third of the backlog that the replicas must then replay. The first page of a dry run estimates each region from the size
of its shards, for two spare cores per node and 140 Mbit/s from home (`RebuildEstimator`). Its `method` is `copy`, `reindex_fields`, `reindex_all` or `backfill`.

## Too little disk space

The leader refuses a start if a node of a reachable region lacks the space for its new replicas beyond its reserve. It takes their size from the lower median of the old shards' commits (`RebuildEstimator`).
A node begins no build or fetch that does not fit. After 60 s of that, its replica counts as abandoned, but keeps its partitions, and continues once there is space.

A node with a [nearly full disk](replicas.md) pauses its replicas of the new generation, and then deletes them. It abandons a replica that it has
had to delete twice, whose backfill has been paused for five minutes, or whose deletion does not end a pause of a minute. It tries again once a tenth more space is free than after the deletion.

| abandoned | result |
| --- | --- |
| Some replicas of a shard | Another one builds the shard, and the region switches without them. They are restored after the cutover. |
| All replicas of a shard in one region | The rebuild is `failed`, and `error` names the nodes. |
| The same, after another region has switched | The region and the rebuild show as `failed`, with that `error`. The region serves its old generation, and continues once it has more space. |

## What it needs

- Disk for both generations on the index nodes, plus room for merges. A
  merge of over 32 MB waits until it fits in 75% of the free space, or in 40% for the new generation, whose merges delay none of the serving one. It produces at
  most 8 million documents and a quarter of the node's memory (at least 1 GB), and each generation runs one merge of over 512 MB for every four cores.
  With less free space than five such merges, a merge produces at most a fifth of the free space (two fifths in a searched shard) or 32 MB, whichever is more. Both
  generations then merge until deleted documents take no larger a share of a shard than is free of the disk, between 5 and 34%.
- Up to a fifth of the heap for the backfill's buffers.
- CPU to apply every live write twice.
- Room for both generations in the [search cache](../../docs/search.md#search-cache). Otherwise the serving one keeps its access paths, and
  searches cost more for some seconds after the cutover.
- Live writes must fit both mappings; one that either rejects gets 400. If a rebuild only adds fields, hides none and keeps no generation,
  `dynamic: strict` of the old mapping ends when the first region switches, and a rollback then gets 409. The other regions index the
  new fields once they switch.

A restarted node first brings the serving generation up to date, for at most 60 s, and then continues from its last commit.
A region that is cut off delays no other region; see [Outages](replicas.md).

## Hiding a field

| what the new layout hides | is hidden in a region |
| --- | --- |
| Sources and highlights, by its `_source` filter | From before the first cutover of any region, also in open points in time; if it is cut off, once it has caught up. Until its own cutover, the region applies both filters. One that a manual cutover holds back keeps its own filter until it is released. |
| Indexed values, by dropping a mapping or by an analyzer that masks them | From its own cutover. Write such values only once every region is `active`. |

## Deleting by query

A region finds the matches of a `_delete_by_query` or an `_update_by_query`, and names the index and the definition that it has searched. Home refuses each write with
412 `stale_region_exception` unless both are still current:

| | is current while |
| --- | --- |
| The index | The request's name or alias resolves to it at home |
| The definition: mappings, `analysis` and [indexing version](../../docs/formats.md#indexing-versions) | It is that of the newest generation that any region serves, or, once a rollback has begun, of its target |

So after a rebuild's first cutover, send the request to a region that has switched, or repeat it later. A rebuild of only the shard count, `sort` or
`codec` causes no 412. A change during the request stops it, and the error counts the documents that were written before.
Until every node runs 0.4.0, the gateway checks home's catalog before each page, so a definition that changes after that check stops only the next page.

## Unreachable regions during a canary

**A rollback of one region** (`--rollback eu`) leaves the others on their layouts, and makes the region wait for `--switch` again.
Both layouts get new numbers in every region: 1 and 2 become 3 and 4, so that the region can switch again. That ends all points in time and scrolls of the index. It gets 409 unless the region has switched
and keeps the previous generation, and 503 while the region is unreachable or that generation is behind. Once no region
serves the new layout, `--abort` works again.

A manual cutover stays pending for a region that was unreachable, also through later rebuilds, automatic ones included.
`PUT _mapping` gets 409 meanwhile. A region that is added waits for its release too, unless every other region has been released.
If such a later rebuild fails or is aborted, a rollback withdraws the canary before it.
`dynamic: strict` of the generation before that canary stays enforced until it is released, or no rollback can return to it.

A region that has missed a rollback completes it first, whatever rebuilds have begun since. Until then, writes must also fit that layout.

## Which fields count as unwritten

Home records each unmapped key that it has ever saved in an index, also with the value `null`, and also if that document is deleted. These take a rebuild too:

- A field below an unmapped key that was written, in a disabled object, or that a rebuild has dropped.
- A field in an object that has gained further keys after the index's list was extended 32 times, or had reached 4,096 characters. At twice those limits, any field.
- Any field of an index that was created before cluster version 0.4, unless `dynamic: strict` forbids it.

## The cost of a change without a rebuild

Each node compiles the index's analyzers again at its first search or write after a change. Searches of that index, and the read point, wait for it.

Measured with `local up --regions 2 --heap 512m` on 5 cores, without the optimizing compiler:

| request | 1,000 documents | 200,000 documents |
| --- | --- | --- |
| One synonym rule or one field, at home | 132 to 239 ms | 71 to 155 ms |
| The same, in a region 80 ms away | 408 to 567 ms | 336 to 375 ms |
| 1,000 synonym rules; the next search | | 213 ms; 182 ms |
| 20,000 synonym rules; the next search | | 1.5 s; 1.3 s |

## A restored index

- It has its settings, mappings, documents, versions and tombstones, and accepts writes at once. It has no aliases, and a new `uuid`.
- Its generation is higher than any before, so earlier points in time and scrolls get 404.
- Each region backfills it from home, which takes as long as a [rebuild](../../docs/rebuilds.md) from home. It answers 503 there until that is complete, and the other indexes stay fresh.
- A rebuild to which no region had switched is dropped. Of any other, each region gets the layout for which it was released.

## The retention of deleted indexes

`index.deleted_retention` is `24h` by default. Set it at the creation or with `PUT /{index}/_settings`, before the deletion. With `0`, a deletion is final.

Home never purges early. It counts only time in which a leader runs, on that leader's monotonic clock, and a change of leader prolongs
the retention by up to 10 minutes. So `expires_at` is the earliest time of the purge. A [backup](../../docs/backup.md) includes the deleted indexes, with their remaining retention.
None expires while a restored home holds writes.

| limit | when it is reached |
| --- | --- |
| A log node's disk has under 10% and under 10 GB free | The node logs a warning that names the deleted indexes. Plan for both copies if you delete an index and load it again. |
| The definitions of the deleted indexes exceed 4 MiB | Creating an index gets 400 until some are purged. |
| The cluster is still at version 0.3, during an [upgrade](../../docs/deployment.md) | A deletion is final, and `index.deleted_retention` gets 400. |
