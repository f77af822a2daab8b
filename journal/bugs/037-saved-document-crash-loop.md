# 37. A saved document halts index nodes at every start

**Found by:** an independent model tester of large inputs.

**How it showed:** With an analyzer of 18,000 filters, a document of 20 bytes overflowed the stack of every replica.

**Cause:** A chain had no limit, home does not analyze a short text, and the replica did not catch the error.

**Fix:** A new analyzer has at most 64 filters. A replica whose stack overflows indexes the document again on a thread with a
stack of 512 MB, so a cluster in this loop starts, and finds the document.

**Tests:** `BufferSegmentTest`, `AnalysisLimitsTest.limitsOnlyNewDefinitions`; the scripts
`stress_saved_document_crash_loop`, and `upgrade_saved_records_recover`, which begins with halted nodes.

**Cost:** A thread for each such document; not measured.

**Rejected or tried in vain:** Storing the document unindexed after an overflow: frame sizes depend on the JIT compiler, so
replicas would differ.
