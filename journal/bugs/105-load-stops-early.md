# 105. `load` ended at one skipped id, and at once if its gateway was restarting

**Found by** an independent model tester of clients and `load`.

**How it showed.** `line 8 failed with status 200:` left most of 30,000 rows unsaved. With the gateway down at the start, no row
was saved.

**Cause.** A `noop` has no position, and counted as an unknown failure. The requests that read the mappings and create the index
were sent once.

**Fix.** A write with `if_max_seq_no` is never skipped, so the row is rejected by line, as in any other index. The first requests
are repeated, and their first failure is printed. If an earlier attempt has created the index, `load` reads its mappings.

**Tests.** `LoadRetryTest.repeatsTheRequestsThatPrecedeTheRows`,
`ToolCommandsIT.loadReplacesOnlyLoadedDocumentsAndContinuesPastADeletedId`; the script `clients_load_stops_early`.

**Cost.** With a wrong `--url`, `load` now ends after two minutes.
