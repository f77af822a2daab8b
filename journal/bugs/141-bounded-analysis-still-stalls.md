# 141. Analysis within the step limit still stalls a region, searches and dry runs

**Found by:** an independent model tester of the fix of bug 36.

**How it showed:** Four documents of 24 kB of `<?` delayed another index by 7 to 10 s. Five clauses with that text took 8 s
under `timeout: 1s`. A slow dry run blocked the next one.

**Cause:** A rescan of `html_strip` takes about 12 ns, and counted as one step. Each clause had its own budget, and so had
each document of a dry run's page.

**Fix:** A rescan counts 16 steps, the full-text clauses of a search share 25,000,000, and a page of a dry run
ends after 2 s. The normalizers of `term` and `terms` values at first kept a budget for each value. The whole parsing of a search's
queries now runs in one budget, and that of its suggesters in another.

**Tests:** `AnalysisLimitsTest.limitsTheRescansOfUnclosedTags`; the script `stress_analysis_within_step_limit`, which alone
covers the search and the dry run; `SearchBudgetsTest.sharesOneAnalysisBudgetAmongNormalizedValuesAndAmongSuggesters` and the script
`stress_normalizer_ignores_timeout`.

**Cost:** A search with several hundred thousand normalized values can get 400; 65,536 short ones pass. Speed was not measured.

**Rejected or tried in vain:** A limit in proportion to a document's size, of 25,000,000 steps and 2,000 per byte: it refused
documents well within the documented limits on tokens and patterns.

## Flow control counted bytes, not steps

**How it showed:** 74 documents just within the limit, in one bulk, were searchable after 8.0 s.

**Cause:** Each cost 7 writes and a quarter of a second. Home did not even analyze a document that was too short to reach the limit,
although 7 kB of unclosed tags take 196,000,000 steps.

**Fix:** Home counts the steps of each document, and also analyzes short texts if their analyzer can take over 128 steps per byte. 16 steps cost as much
as a byte, up to 256 KiB. The remaining steps enter `AnalysisWindow`. While 50,000,000 are unapplied in a connected region, a request whose next document has
such steps leaves the queue.

**Tests:** `FlowControlTest.chargesDocumentsByTheirStepsOfAnalysis` and `doesNotSlowOtherWritesForDocumentsThatAwaitTheirAnalysis`: 6.7 to 10.1 s of lag
before, and under 2.5 s now. `stress_accepted_documents_delay_replicas` now also judges writes to another index, which were saved within 0.4 s. Their lag, in one run each:

| documents | lag |
| --- | --- |
| Unclosed tags | 0.6 s |
| `--stemmers` | 1.9 s |
| `--trigrams` | 1.3 s |
| `--trigrams` with `-XX:TieredStopAtLevel=1`, on a busy machine | **3.7 s** |

The last run saved two documents, one at a time. No admission rule shortens the analysis of a single document, so a node that needs over 3 s for the limit's steps still exceeds the promise.

**Cost:** The script's bulk saved 21 documents within `write.queue_timeout`, not 74; the rest got 429. While a connected region is stalled, the window opens only every 5 s.
Home now analyzes every text under `html_strip`, a wide n-gram filter or the `keyword` tokenizer; that was not measured.

**Rejected:** Charging all steps as cost. One document would then hold back every other writer for seconds. And a rate that many shards have reached with plain documents
would still admit several such documents a second for one shard.

## Ideographs were charged too few steps

**How it showed:** One accepted document of 50,000 ideographs under `Any-Latin` delayed every index by 5.2 to 8.3 s.

**Cause:** An ideograph takes 100 to 165 µs, and its 4,096 steps from bug 841 stand for 33 µs.

**Fix:** It costs 32,768 steps.

**Tests:** `AnalysisComponentsTest.refusesATextBeyondTheLimitsAtHome` and `rebuildsASavedDocumentWithMoreIdeographsThanANewOneMayHave`; the script `stress_ideograph_document_delays_replication`.

**Cost:** Under `icu_transform`, a new document may have about 7,500 ideographs, not 54,000, and a query 750. A longer saved document can still be updated and rebuilt, as slowly as before.
