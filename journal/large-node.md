# One node with 30 million listings

2027-01-09. **A listing takes 0.92 kB, against a target of 1.2. A search takes 0.97 to 1.11 ms, against 0.8 at 40 million.** That size was not run.

[large-node.sh](large-node.sh) ran **once** at `b0b7c04f`, with `-DlistingCount=30000000 -DwarmUpSeconds=170`, on a dedicated virtual machine with 32 AMD EPYC cores without AVX-512, and 128 GiB.
It is the shard harness, without a network or the response cache: 6 shards in 4 GB of heap, 3,000 writes/s, and 20 threads that search the marketplace mix, counting 1,000 hits.

| bytes per listing | after the warm-up |
| --- | --- |
| [Sources](source-compression.md#a-table-of-tokens-by-default) | 361 |
| Postings; positions; terms | 262; 78; 32 |
| Doc values; points; ids; the rest | 24; 17; 14; 9 |
| **All files** | **797** |
| Access paths | 114 |
| Live heap | 13 |

The files took 914 bytes after the load, which ends with 10 million writes. The searches then made [the policy](merge-policy.md#merging-by-the-cost-of-searches) merge: the one shard that is printed
had 99.6% of its listings in one segment. A copy without searches lets a third of a segment be deleted, so its files can reach about 1.2 kB.

| class | CPU µs in three passes |
| --- | --- |
| **mix** | 1,107, 968, 989 |
| `browse` | 670, 606, 597 |
| `facets` | 2,656, 2,110, 2,396 |
| `function_score` | 1,339, 1,194, 1,168 |
| `geo` | 678, 595, 619 |
| `text_and` | 729, 664, 662 |
| `text_or` | 1,355, 1,211, 1,189 |
| `text_sorted` | 867, 794, 804 |

No profile was taken. Six shards of five segments pay the cost per segment 30 times, so fewer shards are the next thing to try.

The shards opened, one after another and from the page cache, 17 s after the JVM's start. Opening verifies every file, so from a cold disk it must read all 27 GB.
