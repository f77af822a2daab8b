# 937. The first search after a synonym edit compiled on the transport's thread, and the node counted as down

**Found by** an independent model tester, on real processes.

**How it showed.** After a change of 100,000 synonym rules, searches and writes of another index took 3.1 to 6.8 s, and the gateway sent no heartbeats.

**Cause.** A small search, a count and a get start on the transport's control thread, and called `Schema.of` there. On an index node, every search thread could wait for the same compilation.

**Fix.** Each attempt of a read first awaits `Schema.loadSchema`, which compiles a layout once, on one worker. A waiting read holds no thread, and gets 504 at its `timeout`. An index node awaits the schema in the same way
before it queues a search. A preview of another generation starts on a worker.

**Rejected.** Moving such reads to the workers, which would then all wait. Compiling each catalog on arrival: every node would hold every schema, and a search can still arrive first. A thread of its own in the gateway, which broke the single-threaded simulation of reads.

**Cost.** A few lookups and futures for each read, not measured. An `_msearch` waits for the schemas of all its indexes. An `_mget` awaits only its first index, and compiles any other on a worker.

**Tests.** `SchemaCompilationTest`, for the gateway. In `stress_synonym_change_blocks_transport`, which alone runs the index node's part, the slowest search of another index fell from 3.98 to 0.19 s, in one run each.
