# The design review's places and leads on resources

An independent model reviewer listed these places by reading, as other instances of three causes: memory that only a count bounds, a repeated step that differs from the first, and input-sized work on a serial thread.
The verdicts are from reading, unless they name a test. *The script* is `stress_all_requests_at_limits`; see [1521](bugs/1521-large-document-beside-large-requests.md).

| place or lead | verdict |
| --- | --- |
| `CatalogCache` | Bounded: eight catalogs, each within home's limits on definitions and written paths. The script changes a definition of 100,000 synonyms repeatedly. |
| `ChangeBatch` | Fixed by 931: rendering is reserved first (`ChangeCacheMemoryTest`). |
| `SegmentLoader.Worker` | Fixed by 926: it uses the same meter as live records (`OversizedBuffersTest`). |
| `FieldTable` | Its rows are outside the heap, and have an allocation of `MemoryBudget`. The outliers on the heap are bounded only by their count: a field is packed again above 1,024, and removed above 16,384. |
| `Proposer.recordWrittenPaths` | Fixed: [1522](bugs/1522-written-paths-outgrow-catalog.md). |
| `openPointInTime` | Fixed with 940: a discarded attempt closes its point. |
| `_update_by_query` after saved increments | Fixed by 969. |
| `MISSING_SOURCE_RESULT` | Refuted. The item has no record, so its 429 is safe to repeat, and only a `ShadowLeader` reaches it. |
| `DocumentLookup.getSchema`, `SubSearches.getSchema` | Fixed by 937: each attempt first awaits its schemas. The change feed lacked that: [1422](bugs/1422-feed-compiles-schema-on-transport-thread.md). |
| `prepareDefinitionUpdate` | The loop repeats the parsing of at most 4 MiB, but no compilation, because the trial retains its schemas. `stress_synonym_change_blocks_transport` allows concurrent writes 2 s. |
| Definitions and catalogs on the lane `CONTROL` | Fixed: [1523](bugs/1523-large-definitions-on-control-lane.md). |
| The `CODED` dialers never stop | True, and bounded: 64 idle connections per remote peer that once needed them. For a removed node, each repeats a lookup once per second, without a socket, until the process ends. Not changed. |
| `SendBatch.runTask` drops an `Error` | Kept. Netty's loop does the same, exhausted heap ends the process through the JVM's option, and a client's stack overflow must not end a node. |
| Futures that stay incomplete | Fixed: [1524](bugs/1524-failed-handler-leaves-request-open.md). |
| `BulkExecution` scans all earlier results | It now keeps the last position. The request's memory had already bounded the number of items. |
| `openSnapshot` at a start | Fixed: [1520](bugs/1520-commits-take-whole-buffer-pool.md), which also answers the full disk. |
