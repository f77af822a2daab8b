# 2000. A linked segment shared two caches with the segment that it was built from

**Found by** two independent readers, minutes after rebuilds began to link files. No release has it.

**How it showed.** After a linked rebuild that changed an analyzer, the new generation's scores were off by 8% once documents were deleted. A frozen reader of the old generation, such as a point in time,
returned the documents of another term, and a `range` on a retyped field matched 0 of 1,000.

**Cause.** Every file's header has its segment's Lucene id, so a segment that links files keeps that id. `SegmentCache` and `AccessPathManager` took the id for unique on a node, and gave one generation
the field lengths, columns and combined postings of the other. The builder's seeded test missed it, because it gave each search a cache of its own.

**Fix.** A linked segment gets a random content id as an attribute, and both caches use `ContentIds`.

**Test.** The three cases of `LinkedSegmentSearchTest` fail without the fix. `BuildEquivalenceTest` now shares one cache among all generations.
`rebuild_linked_segment_uses_old_lengths` showed the wrong scores on real processes, and passes with the fix.
