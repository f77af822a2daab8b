# The merge policy: few, large segments

2027-01-09. **Decision:** `ShardMergePolicy` replaces Lucene's tiered policy. A search pays for every segment, and only large segments get ordered copies.

A segment is merged with the smaller ones once they total 4 times its size (16 in a backfill), or once 22 to 28% of it is deleted. Under 4 MB, eight inputs
are needed instead. Segments with the old postings are rewritten one merge at a time, largest first, once the cluster version allows it.

[MergePolicyCost.java](MergePolicyCost.java) ran both real policies on the standard workload with `-DupdatesInPlace=true`. Its merges take no time. Neither was timed on a cluster for this table.

| shard | policy | documents merged per write | mean segments | mean GB |
| --- | --- | --- | --- | --- |
| 3.3 million | Tiered | 1.14 | 12.8 | 5.56 |
| | New, with 16 GB of memory | 1.40 | 7.3 | 5.39 |
| | New, with 64 GB | 1.51 | 6.0 | 5.35 |
| 20 million | Tiered | 1.27 | 22.1 | 33.7 |
| | New, with 64 GB | 1.78 | 10.6 | 32.4 |

**A wrong guess:** [shard-storage.md](shard-storage.md) expected the new policy to merge less. Its figure for the tiered one, 2.5, still counted price changes as new documents.
On equal workloads, half the segments cost 23 to 40% more merging.

| differs from that design | why |
| --- | --- |
| A result takes at most an eighth of the node's memory, or 1 GB. | Two merges of 4.4 GB once displaced a page cache of 11 GB ([rebuild-speed.md](rebuild-speed.md)). The share itself is not measured. |
| A result at a size limit needs only twice its largest input. | Otherwise a shard without deletions would end with segments of a quarter of the limit. |
| A backfill has no final merge of its own. | The factor of 4 applies as soon as it ends. |

**Rejected:** twice or three times the deleted share for small segments, where hot documents are soon replaced. It saved 1 to 3% of the merging.

## Merging by the cost of searches

A node with 6.7 million listings had 21 segments after a load, and spent 22 times as much CPU on searches as on merges. No fixed factor suits both that copy and one that nobody searches.
So the policy counts each segment's searches, and **also merges once they have lost as much time to the inputs as the merge would take.** A merge that doubles its largest input
starts at a tenth of that, because a document meets few of those. The costs are estimates from profiles, and were not fitted: 15 ns per merged byte; per search, 4 µs for a segment of 8,000 documents,
20 µs for a million, and 0.03 ns per deleted document.

Searches now reclaim deletions themselves, so the fixed limit rose from 25% to 29 to 34%. A result may take a quarter of the memory, and in a searched shard two fifths of the free disk.

The model, with `-Ddocuments=6700000 -DdocumentBytes=850 -DupdatesInPlace=true` and `-DsearchesPerWrite`:

| searches per write | deleted limit | largest result | doubling merges early | documents merged per write | mean segments | mean GB |
| --- | --- | --- | --- | --- | --- | --- |
| 0, or any before | 25% | 4 GB | | 1.56 | 7.2 | 6.55 |
| 0 | 25% | 8 GB | | 1.61 | 6.9 | 6.55 |
| **0** | 31.5% | 8 GB | | 1.46 | 7.3 | 6.78 |
| 1.1 | 25% | 8 GB | No | 2.52 | 4.7 | 6.16 |
| 1.1 | 25% | 4 GB | Yes | 2.62 | 4.9 | 6.13 |
| **1.1** | 31.5% | 8 GB | Yes | 2.62 | 4.3 | 6.13 |

**A real shard showed no gain** in the one pair of runs: 655 to 863 µs per search with the rule, and 672 to 882 without. That shard began with 95% of its listings in one segment, both ended with seven segments,
and the runs had only about 400,000 searches and no early doubling merges. The case that the rule is for, many large segments after a load, was not timed.

## Compressed sources

This section concerns zstd, which is written only below cluster version 0.4.

If one input has half of a merge's documents, the result keeps its dictionary, and its frames are copied. That is the usual merge for deletions. After eight such merges
a dictionary is trained again, since about a tenth of its documents then remain. The format is unchanged. The gain is not measured.
