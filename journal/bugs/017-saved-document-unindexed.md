# 17. A later limit leaves a saved document unindexed on one replica

**Found by:** an independent model tester of earlier leads. The changelog had described it.

**How it showed:** A document of 2,100,000 tokens, saved under 0.1.0, was indexed on two replicas and unindexed on the one
that replayed it after the upgrade. Hits differed at one watermark.

**Cause:** Replicas applied the limits of 0.2.0 to generations of every indexing version.

**Fix:** The limits now belong to the indexing version. Home holds a new write to the newest ones, and a replica only to
those of its generation. The step limit of bug 36 at first began a version 3, which caused bug 135.

Version 1 keeps a ceiling of 16,000,000 tokens and 16 Mi filtered characters, because 0.1.0 could save a document that
exhausts any heap. That first fix left two differences: a document above the ceiling that 0.1.0 did index, and one that 0.2.0 had
already stored unindexed. Now only the oversized fields of a document are omitted. A replica also reads each commit of an earlier release
once, its own or a peer's, and indexes the affected documents again (`OutdatedDocuments`).

**Tests:** `AnalysisLimitsTest.indexesASavedDocumentThatExceedsALaterLimit`, `SavedDocumentTest`; the scripts
`upgrade_saved_document_unindexed` and `upgrade_earlier_commit_differs`, also with `--oversized`.

**Cost:** Such a document can take about 256 MB of terms on a replica. The first start reads every source of a version 1 generation, and
analyzes it if the analyzer's expansion has no bound; not measured. A search of an omitted field misses the document on every replica, and the
log names both: the terms in `LuceneWriterTest` would take 4 GB.

**Rejected or tried in vain:** Applying the limits only to records before a generation's beginning: a replica that backfills
an old generation, or a re-seeded one, would still differ.
