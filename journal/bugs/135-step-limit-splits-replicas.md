# 135. A write saved during a rolling upgrade stays unindexed on some replicas

**Found by:** an independent model tester of the fixes of bugs 17 and 36.

**How it showed:** An upgraded leader created an index of indexing version 3, and a leader of 0.2.0 saved a listing of 105 kB
above its step limit. Only upgraded replicas stored it unindexed. Such a listing also failed highlighting, and could not be
marked as sold.

**Cause:** Release 0.2.0 accepts any indexing version. The steps of a long pattern were also overcounted 32 times.

**Fix:** Version 3 is withdrawn. The step limit binds only home, and replicas stop at 2 to 100 times that, by the
size of the document, in every version. A
read of a pattern is weighted by its character classes only. An update of a document that was already over a limit succeeds
if its patch is within them.

**Tests:** `AnalysisLimitsTest`, `ExpensiveWriteTest.updatesASavedDocumentThatExceedsTheLimitsOfANewOne`; the script
`upgrade_step_limit_splits_replicas`.

**Cost:** A document above that ceiling which 0.2.0 did save, such as a short one that backtracks for many seconds, is still
unindexed on new replicas only. A flat 100 times kept a rebuild under an exponential pattern from failing within 30 s. A dry run lists documents above
home's limit, which the rebuild itself accepts.

**Still open:** the script `upgrade_saved_document_above_ceiling` shows what remains, and is expected to fail.
