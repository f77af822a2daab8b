# 1201. Oversized nested documents exhaust a small heap during a rebuild (open)

**Found by** an independent model tester of the core, on real processes. It is a remainder of 927.

**How it shows.** With a heap of 512 MB and a rebuild that awaits its cutover, three saved documents of 1.9 million n-grams in `nested` objects end a node, and then every node at its restart. Four pass without the rebuild.
The manual asks for 1 GB. With that, four passed, and eight gave no verdict in time.

**Cause,** by reading. `LuceneNodeStorage` has separate `OversizedBuffers` for live and for yielding work, each with at least one permit. So a node indexes the record for both generations at once.

**Open.** No fix has been tried. The tester proposes one shared permit where the heap cannot hold two such documents, whose holder runs at live priority.

**Test.** `stress_oversized_documents_during_rebuild --nested --heap 512m` is expected to fail.
