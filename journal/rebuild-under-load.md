# A rebuild under load

2027-01-09. **Decision:** a backfill indexes on up to half of a node's cores. Rebuilds and large merges take no minimum share from delayed searches for two minutes.
This supersedes the shares in [cpu-scheduler.md](cpu-scheduler.md), and "one chunk at a time" in [rebuild-speed.md](rebuild-speed.md). **No gain has been measured yet.**

## The causes
They come from the logs and profiles of [the regional and the whole peak](marketplace-peak.md).

| evidence | cause | change |
| --- | --- | --- |
| Two builders kept 0.75 to 1.1 cores while searches queued for over 90% of the time. On two of three profiled nodes, merges took 12 to 14% of the samples. | The minimum shares, 1.5 of 8 cores, exceeded what nodes had to spare. Hosts withheld up to 1.7. | Both keep 1/32, until `StarvationTimer` expires. On a saturated node, a serving generation's large merge waits for the rebuild. |
| A builder took 1.4 to 2.1 cores beside 3.5 idle ones, and fell from 24,000 to 8,000 documents/s. | One lock covered the chunks and the live records, whose share grows with the cursor. One flush ran at a time. | `ParallelLoad` |
| (From the code) | A rebuild's large merge slept beside any live step. | It does so only on a saturated node. |
| Copies lacked 2.5 GB when their peer had finished, and fetched 57 MB/s. | Four chunks in flight, and progress commits up to 60 s apart | Twelve chunks, and at most 30 s |

## The roofline
Three minutes for a shard of 6.7 million listings need 37,000 documents/s. At about 100 µs each, with merges and live records, that is 3.7 cores on the builder, before its copies catch up.
At the whole peak, it had about 5. At the regional peak a node has about 1.4 to spare, so a shard of 3.3 million needs four minutes whatever the scheduler does. Only building on all four copies would close that gap.

## Parallel loading
A put of an absent id needs no lookup, so it goes to one of several threads, each with its own buffer and flush. Their segments are adopted like the results of merges. A later record for such an id is deferred
until then. A snapshot waits for all threads, so neither the backfill's protocol nor its model has changed.

| option | verdict, by reasoning |
| --- | --- |
| Several buffers that live records search | Each live record would wait for the lock of each busy thread. |
| Each copy builds a quarter of the shard, and they exchange segments | It alone uses every node. It needs commits with a position per hash range, a new model, and recovery from the loss of any copy. Not built. |

**The price is smaller segments.** In a 4 GB heap, four threads flush about 44,000 listings each, where one buffer was almost twice as large. A new vocabulary halved a thread's first segment, and a starved
backfill of a million listings ended with 2,034 files. The vocabularies now outlast a progress commit. A node with under four cores, or too little heap for two threads per backfill, uses the earlier path.

## What was checked
`ParallelLoadTest` compares the documents with a model. On real processes, a rebuild of 60,000 listings through the threads, beside 700 writes/s, cut over without a violation, and all listings were compared.

**Two attempts to time it failed.** Six runs of three pinned regions side by side all timed out. Their commands had not been tried: a rebuild under the marketplace mix needs `--rebuild-mappings`. The regions
also shared one cluster id, and so their acknowledgement markers, which probably caused the timeouts. `pinned_region.py` now separates and deletes those. On a busy machine, five cold processes on two cores could not serve the load at all.
