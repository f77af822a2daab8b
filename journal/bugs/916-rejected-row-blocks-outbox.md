# 916. One rejected row stopped the PostgreSQL feed for good

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** After one title of 1.1 MB, or 5,000 of 25 kB, no run of `feed.sh` removed a row.

**Cause.** Any item's error kept the whole batch, and a batch was limited only by rows.

**Fix.** Each row is settled by its own result. One with 400, 410 or 413 moves to `listing_rejections` with its reason, in the transaction that removes it. A batch has at most 5 MB, and half of that after each 413.

**Cost.** The index keeps the previous version of a listing whose newest row was rejected.

**Test.** The step "Corrected after rejected rows" of `examples/postgresql/test.sh`, which `ClientExamplesIT` runs.
