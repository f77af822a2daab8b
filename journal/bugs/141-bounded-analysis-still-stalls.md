# 141. Analysis within the step limit still stalls a region, searches and dry runs

**Found by:** an independent model tester of the fix of bug 36.

**How it showed:** Four documents of 24 kB of `<?` delayed another index by 7 to 10 s. Five clauses with that text took 8 s
under `timeout: 1s`. A slow dry run blocked the next one.

**Cause:** A rescan of `html_strip` takes about 12 ns, and counted as one step. Each clause had its own budget, and so had
each document of a dry run's page.

**Fix:** Partly fixed. A rescan counts 16 steps, the full-text clauses of a search share 25,000,000, and a page of a dry run
ends after 2 s. The normalizers of `term` and `terms` values at first kept a budget for each value. The whole parsing of a search's
queries now runs in one budget, and that of its suggesters in another.

Still open: a document just within the limit occupies its replicas for seconds, and flow control counts its bytes, not its
steps. Nothing was tried for that.

**Tests:** `AnalysisLimitsTest.limitsTheRescansOfUnclosedTags`; the script `stress_analysis_within_step_limit`, which alone
covers the search and the dry run; `SearchBudgetsTest.sharesOneAnalysisBudgetAmongNormalizedValuesAndAmongSuggesters` and the script
`stress_normalizer_ignores_timeout`.

**Cost:** A search with several hundred thousand normalized values can get 400; 65,536 short ones pass. Speed was not measured.

**Rejected or tried in vain:** A limit in proportion to a document's size, of 25,000,000 steps and 2,000 per byte: it refused
documents well within the documented limits on tokens and patterns.

The script `stress_accepted_documents_delay_replicas` shows what remains, and is expected to fail: 74 such documents in one bulk took 8.0 s, while 16 took 1.4 s.
