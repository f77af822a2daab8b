# 135. A write saved during a rolling upgrade stays unindexed on some replicas

**Found by:** an independent model tester of the fixes of bugs 17 and 36.

**How it showed:** An upgraded leader created an index of indexing version 3, and a leader of 0.2.0 saved a listing of 105 kB
above its step limit. Only upgraded replicas stored it unindexed. Such a listing also failed highlighting, and could not be
marked as sold.

**Cause:** Release 0.2.0 accepts any indexing version. The steps of a long pattern were also overcounted 32 times.

**Fix:** Version 3 is withdrawn. The step limit binds only home. A
read of a pattern is weighted by its character classes only. An update of a document that was already over a limit succeeds
if its patch is within them.

At first replicas kept a ceiling of 2 to 100 times that limit, so that a rebuild under an exponential pattern ends. A document above it
that 0.2.0 had saved was again unindexed on new replicas only. Now the ceiling applies only until a region has switched to the generation, and it fails the
replica, which reports the document and so fails the rebuild. No replica ever holds a document that is unindexed for its steps.

**Tests:** `AnalysisLimitsTest`, `ExpensiveWriteTest.updatesASavedDocumentThatExceedsTheLimitsOfANewOne`, `SavedDocumentTest`; the scripts
`upgrade_step_limit_splits_replicas` and `upgrade_saved_document_above_ceiling`.

**Cost:** A document that 0.2.0 saved occupies a replica that replays it for as long as it did under 0.2.0. A dry run lists documents above
home's limit, which the rebuild itself accepts.

**Rejected or tried in vain:** A flat ceiling of 100 times kept a rebuild under an exponential pattern from failing within 30 s. Storing the document
unindexed only in a generation that is being built: a region of 0.2.0 can switch first, after which the rebuild cannot fail. Reporting the excess and
analyzing on: stacked shingles would exhaust the heap before the rebuild fails.
