# 178. A relay keeps megabytes for each shard that is behind

**Found by** a model's reading of `LogCursor`. It was confirmed in the simulation, and not tried on real processes.

**How it showed.** Twenty shards without credit each kept a whole log read. With hundreds of replicas that exceeds a small heap,
although a slow subscriber is to cost its parent no heap.

**Cause.** A read covers 4 MB of decoded records of all shards. A subscription kept it, with the compressed batches, until it
had the credit to send it.

**Fix.** A shard keeps only its own records, and all shards together at most 32 MB. A shard that exceeds that drops the end of its read.

**Tests.** `ReadAheadTest`, which also checks that every record still arrives once.

**Cost.** Beyond the limit, records that have left the replay cache are read again. Not measured.
