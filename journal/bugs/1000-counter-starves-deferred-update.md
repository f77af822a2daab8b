# 1000. A counter starved every expensive update of its document

**Found by** an independent model tester of the core, on real processes.

**How it showed.** A listing with 4,000 ideographs under `icu_transform` got about 20 increments per second. `state = 'sold'` got 429 after 10 s, at every retry, on an idle cluster.

**Cause.** The result of a deferred check holds for one source. Each increment, which needs no check, changed that source before the check ended, so it began again until `write.queue_timeout`.

**Fix.** An update that is deferred a second time reserves its document (`DocumentReservations`). Other requests that reach that id are suspended until the update has a result, or waits for flow control. A coalesced request returns the
write to its gateway, so that its other writes do not wait.

**Rejected.** Keying the check by the last put, so that it survives attribute updates. A deferred script may read the counter, and cheap replacements would still starve it.

**Cost.** The writes to that id, and the later items of their bulks, wait for one check and its time in the queue.

**Tests.** `ExpensiveWriteTest.savesADeferredUpdateWhileItsDocumentIsIncremented` and `releasesTheDocumentOfADeferredUpdateThatTimesOut`.
