# Internals

These pages record the exact rules, thresholds and methods of release 0.4.0, which the [manual](../../README.md#documentation) only summarizes. Where they differ from the manual or the code, those are right.

| page | topic |
| --- | --- |
| [Log nodes](log-nodes.md) | Elections, restarts, acknowledgement markers, write results and the store |
| [Flow control](flow-control.md) | The cost of a write, a region's states, priorities and queues |
| [Channel](channel.md) | The choice of sources, packet loss, retention and pacing |
| [Replicas](replicas.md) | Recovery, checksums, a shard's storage and the threads of an index node |
| [Searches](search.md) | The choice of replicas, overload, access paths and caches |
| [Rebuilds](rebuilds.md) | Sources, readiness, disk space, and changes without a rebuild |
| [Membership](membership.md) | Drains, shard moves and lost nodes |
| [Restore](restore.md) | The write hold, histories, exports, and the endpoints that the commands use |
| [Loading](loading.md) | How `load` chooses types and reads ambiguous CSV |
| [Metrics](metrics.md) | Every metric, log message and panel |
| [Formats](formats.md) | The cluster version's rules, header bits, and the tests of old formats |
| [Local cluster](local-cluster.md), [audit](audit.md), [simulation](simulation.md), [reproductions](reproductions.md), [OpenSearch](opensearch-tests.md) | What each test system models, checks and omits |
| [Benchmark](benchmark.md), [comparison](comparison.md), [pinned region](pinned-region.md), [separate machines](separate-machines.md) | The method of each measurement |
