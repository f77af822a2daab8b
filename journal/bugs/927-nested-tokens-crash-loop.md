# 927. Saved documents with many nested tokens ended every node

**Found by** an independent model tester of the newer features, on real processes.

**How it showed.** Eight documents with 1.9 million tokens in `nested` objects, on six shards, ended all nodes, and again after a restart.

**Cause.** That of [926](926-distinct-terms-crash-loop.md). Here the heap goes to the list of Lucene fields, about 80 bytes per token, before the buffer grows at all.

**Fix.** `Schema.createDocument` and `NestedWriter` announce each field and each term to the same meter.

**Wrong guess.** I first announced only the terms' bytes. The script still failed, because each shard had built most of its list before it asked for the permit.

**Test.** `OversizedBuffersTest.documentWaitsUntilTheOversizedBufferOfAnotherShardIsOnDisk`, with nested tokens and with an array of numbers.
