# 1520. At a start, each commit could keep twice the node's buffer pool on the heap

**Found by** an independent model reader of the fix of [926](926-distinct-terms-crash-loop.md). It was not run on real processes.

**How it showed.** In a test, one of 128 shards kept the unflushed records of a commit in memory, although they had several times its share of the pool. Release 0.4.0, or a peer with a larger heap, writes such commits.

**Cause.** A shard's share was the pool divided by the open writers. At a start, commits are opened before most writers.

**Fix.** The share counts the open shards, if those are more.

**Not changed.** On a full disk, such a commit cannot be copied, and its replica fails until there is space. Keeping it on the heap instead could end the node, with every other index.

**Cost.** A shard that waits for a copy also has a share.

**Test.** `OversizedBuffersTest.copiesTheOversizedRecordsOfACommitToDisk`.
