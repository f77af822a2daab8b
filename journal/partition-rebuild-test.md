# An independent test of rebuilds from partitions

2027-01-10. An independent model tester, which wrote none of the code, read the [partitioned rebuild](pinned-rebuild.md) and the [one-pass builder](one-pass-builder.md), and ran them on real processes.
**It found one wrong answer, [2000](bugs/2000-linked-segment-shares-caches.md), three smaller defects, and no lost write or lasting stall.**
Each row is one run, with C1, on four cores of an overloaded machine, so no run judged lag or speed. The scripts were not kept.

## Method

One client sent creates, replacements, partial updates, increments and deletes to skewed ids, created deleted ids again, and kept a model. Others asked for a count and a sum several times a second.
Each such answer had to equal the model at its watermark, except while a write's outcome was unknown, and neither watermark nor generation could decrease.

After a rebuild the writes paused, and each document's source, version and `_seq_no` was compared with the model. The model was then loaded into a new index with the same definition.
Both had to give the same totals, hits, aggregations and scores, to six digits, for 45 to 85 searches. Up to a fifth of them were invalid for the definition, and had to get the same status.

The random definitions changed analyzers, norms, `copy_to`, multi-fields, numeric types, `rank_feature`, `knn_vector`, `geo_point`, `nested`, `dynamic`, templates, hidden fields, the index sort, and the shard count.

## Findings

| defect | commit | evidence | control |
| --- | --- | --- | --- |
| [2000](bugs/2000-linked-segment-shares-caches.md): after a rebuild that links files, scores use the previous generation's field lengths. | `ef544676` | The top score was 0.510 instead of 0.528, and 2.23 instead of 2.74 in a random rebuild. The first script passes on `824c3c51`. | `source: home` gave the right score. |
| A node that restarts while its region is paused deletes its finished partitions after 90 s. Its replica does not open a collector while paused, so nothing pins them. | `ef544676` | 0 of 12 partitions remained after a rolling restart. | 13 of 13 remained without one. |
| After a pause that outlasts the channel's retention, a replica completes and assembles its partitions, only then meets the gap, and builds all of them again. | `ef544676` | Two expired partitions caused four current ones to be discarded. The answers were right. | Short pauses caused no gap. |
| A dry run reports the method `copy` for a new index sort, although the builder then indexes every field. | `ef544676` | One request | An unchanged definition gave `reindex_all`. |

`7b40b505` addresses the three smaller defects. With it, 11 of 11 partitions remained after the restart, and the dry run gave `reindex_all`. The long pause was not run again.

Bug 2000 was found by a search for the uses of a segment's id, after reading that a linked segment keeps it. Its other half, a point in time that reads the new generation's columns,
did not show in two runs on processes; `LinkedSegmentSearchTest` shows it.

Once, a move deleted an old replica while its node was linking the files. The node logged an ERROR with a `NoSuchFileException`, and fetched a peer's result within 3 s.

## What held

| commit | attempt | result |
| --- | --- | --- |
| `7786a5bc` | 26 random rebuilds in chains of up to six, between 1 and 5 shards, with up to 2,500 documents and 700 per partition | Equal |
| `7786a5bc` | Two regions and 7,000 documents. During builds: a builder killed or stopped for 15 s, all six nodes killed, the region cut off, four pauses, and an abort with an immediate new start. After an assembly: the node emptied or killed, the region killed, and the same while paused. A rollback of all regions, and of one, after a node was emptied. | Equal in both regions after each of the 12 rebuilds |
| `7786a5bc`, `ef544676` | Eleven mappings that reject a stored document, mostly through one changed field: `coerce`, a multi-field, a copy to a `rank_feature`, a zero vector, an immense term, an object, and the token limit across changed and unchanged fields | Each that started failed with the dry run's reason. One lacked a confirmation, and did not start. |
| `7786a5bc` | `regions` with a field added to a strict mapping, an in-place change meanwhile, and with a hidden field | The paused region gave 412 for the new field, hid the other one, and had the new values after its cutover. |
| `ef544676` | A bit changed in an old replica's doc values before a copying rebuild (on `7786a5bc`), and in three stored partitions | The sums were right, and the damaged partitions were discarded. |
| `ef544676` | One index disk full during the builds; all three nearly full, and full, for 20 s | The region switched without that node, or once space was free, and used no backfill from home. |
| `ef544676` | Four rebuilds of 70,000 documents under writes, with a heap of 2 GB, between 1 and 2 shards, one to a sort by a keyword and a float | Equal after the second and the fourth |
| `ef544676` | An index of 32 documents, without writes, from 1 to 24, 7 and 1 shards; then with every document deleted | Equal |
| `ef544676` | The only replica of an old shard stopped from before the start | The backfill from home began after 30 s, and the result was equal. |
| `ef544676` | Two indexes written by 0.5.0, a rolling upgrade, and seven rebuilds, some by links | Equal, but for bug 2000 |
| `824c3c51` | Two chains of about 30 rebuilds of one shard, most by links, with 16 rollbacks, and a node killed at least 8 times | Equal |
| `824c3c51` | Two regions and three copies, mostly with links: pauses, an abort, a node killed or emptied, the region killed, and its rollback | Equal in both regions after each of the 6 rebuilds |

## Not tried

- Indexes of a realistic size, partitions of several gigabytes, and several builds at once on one node.
- Power losses, hung disks, one-way cuts, and cuts between the nodes of one region.
- A restore of home, a change of members, or a cluster with nodes of 0.5.0 during a rebuild.
- The 409 for lack of disk space, a disk that stays full until the rebuild fails, and more than one gap in a replay.
- Search overload during a rebuild, and the heap limit.
