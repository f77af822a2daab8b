# 1522. The written paths of many indexes could outgrow a Raft entry

**Found by** an independent model reviewer of the design, by reading. It was not run on real processes.

**How it showed.** In a test, the catalog kept 4,000 characters of unmapped paths for each of 150 indexes, without a check of its size. An index can have 24 kB. Beyond 16 MiB, the append would throw on the leader's loop.

**Cause.** `WrittenPaths` bounds only one index, and `Proposer.recordWrittenPaths` cannot refuse a catalog.

**Fix.** All indexes together have at most 524,288 characters. An index whose new paths would exceed that covers every path.

**Cost.** A new field of such an index needs a rebuild.

**Test.** `WrittenPathLimitTest`.
