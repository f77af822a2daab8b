# Budgets for the heap, the disk and file mappings

2027-01-08. **Decision:** one class owns each: `HeapBudget`, `DiskBudget` and `MappingBudget`.

## The heap
Thirteen classes each took a share of `maxMemory()`, without knowing the node's other roles. The shares of a node with all four
added up to about 175% of 4 GB. They are now one table, scaled to 90%.

| option | verdict |
| --- | --- |
| Scale every pool alike | A gateway beside other roles in 1 GB would have no room for the largest request. |
| Scale only the index node's pools | The gateway's 30%, which is rarely in use, would leave them almost nothing. |
| **Scale the part of each large pool above 256 MB** (chosen) | The sum fits from about 3 GB of heap with all roles. [Base sizes](bugs/045-heap-overcommit.md#the-pools) later made it fit from 1 GB. |

The small queues and process-wide caches keep their sizes, and only count toward the sum. Received batches had an eighth, but a shard
never takes over 16 MB, so they now have 3%. No pool lends to another. This is arithmetic: no run filled every pool at once.

## The disk
A node of the regional layout holds 6.7 million listings on 24 GB. At 1.4 kB each, two generations take 18.7 GB, and 23.4 GB with the
20% of deleted documents that merges allowed. That is inside the reserve, so the rebuild paused, and no merge was due that would end the pause.
The allowed share of deleted documents now follows the free share of the disk, so those sizes settle near 11%. It costs about
twice the merging for as long as the disk is that full. `ShardMergePolicyTest` covers the selection.

A disk that really filled failed every replica on it. A shard now stops at its next flush once under a tenth of its size is free, and
under a quarter of the reserve, so a small index outlasts the large one that filled the disk.

A rebuild whose live documents do not fit still pauses until space is added or it is aborted. Failing it instead would discard the
work of every other region.

**A disk that stayed full.** In a fault run, two disks of 8 GB filled in a rebuild. Their serving shards had grown from 270 to 700 MB, and then failed at every flush,
while seven finished replicas of the new generation kept their files. Three rules let that happen:

| rule | now |
| --- | --- |
| All merges shared 40% of the free space. Eight background merges of 200 MB, which got almost no CPU, could hold all of it. That this started the growth is inferred from the sizes. | A serving merge has 75%, and counts no background reservation. |
| Only unfinished backfills were deleted. | Any replica that does not serve is. A finished one is first withdrawn for 5 s, because its cutover may be on its way. |
| The policy chose merges of up to 256 MB whatever was free, and they never started. | Down to 32 MB, which needs no reservation. |

**A pause that never ended.** In fault run 11, an idle node kept 792 MB free: enough to delete nothing, and too little to resume. One paused copy held two
obsolete commits and most of a third, and the cutover waited for it. A paused copy is now deleted after 60 s of pressure, if a peer has built its shard.
On a disk that is really too small, the copy repeats about once a minute, with an error in the log.

## File mappings
900 replicas on a node, at 300 writes/s, crashed the JVM at `vm.max_map_count` after 100 s: each tiny segment mapped about 12 files.

| option | verdict |
| --- | --- |
| Compound files for small segments | Bounds nothing: 1,000 shards of 1 GB have 15,000 large segments. |
| Compound files always | Every flush and merge writes its bytes twice. |
| **Compound files once segments use an eighth of the limit** (chosen) | A node with few shards pays nothing. Segments that were copied from a less crowded peer can still add up, so at three quarters a replica fails, and the process lives. |

The same load then ran for 170 s with at most 13,400 mappings. But on a saturated machine the node fell over 30 s behind. Its relay probed each of the 900
subscriptions every 15 ms while a tick was unacknowledged, which filled the node's inbound queue: 2.6 million messages were dropped. Those probes now back off.

## Small flushes
That load still fell 60 s behind, and a `_refresh` after 180 s got 504. We had blamed the saturated machine. A thread dump showed 148 flush threads and 48 merge threads.
69 of them were closing a mapped file, which needs a handshake with every thread, and most others, like the live threads, were stopped at an allocation. We read that as a
collection waiting behind the handshakes. Each shard flushed about three documents every 10 s, and nothing bounded how many did so at once.

Now at most four buffers under 1 MB are flushed at a time, and the others wait for a later tick. Larger buffers are unaffected.

| one run each, on 11 oversubscribed cores | lag, sampled every 20 s | mappings | `_refresh` |
| --- | --- | --- | --- |
| Before | 18 to 61 s | 13,800 | 504 after 30 s |
| After | 4 to 16 s | 9,800 | 0.6 s, with all 54,000 documents |

In the second run the node's event loops waited six to seven times as long for a CPU as they ran, so the remaining lag says little. The load was not run on a quiet machine.
