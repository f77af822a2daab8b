# 17. A later limit leaves a saved document unindexed on one replica

**Found by:** an independent model tester of earlier leads. The changelog had described it.

**How it showed:** A document of 2,100,000 tokens, saved under 0.1.0, was indexed on two replicas and unindexed on the one
that replayed it after the upgrade. Hits differed at one watermark.

**Cause:** Replicas applied the limits of 0.2.0 to generations of every indexing version.

**Fix:** The limits now belong to the indexing version. Home holds a new write to the newest ones, and a replica only to
those of its generation. The step limit of bug 36 at first began a version 3, which caused bug 135.

Version 1 keeps a ceiling of 16,000,000 tokens and 16 Mi filtered characters, because 0.1.0 could save a document that
exhausts any heap. A document above it that a large heap did index still differs. So does a replica that 0.2.0 has already
stored unindexed; a rebuild names the document.

**Tests:** `AnalysisLimitsTest.indexesASavedDocumentThatExceedsALaterLimit`; the script `recheck_known_s9_document_unindexed`
(90 of 90 searches agree).

**Cost:** Such a document can take about 256 MB of terms on a replica.

**Rejected or tried in vain:** Applying the limits only to records before a generation's beginning: a replica that backfills
an old generation, or a re-seeded one, would still differ.
