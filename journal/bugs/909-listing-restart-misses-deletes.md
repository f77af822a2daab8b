# 909. A restart or a cutover during `--from-start` missed deletes

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** The command was killed during its listing, and ten printed documents were deleted. The next run exited with 0, and the consumer kept them.

**Cause.** Nothing was saved until the scroll had ended, so the second run began at a later watermark. The tester also noted that one scroll lasts at most an hour, so a large index could never be listed.

**Fix.** The command takes a cursor first, and lists with `search_after` on `_doc`, without a point in time. The cursor file has the cursor and the remaining range.
The feed catches up between two searches, so the listing does not outlast the retention either. `FeedReader` has the argument for its correctness.

Saving only the first watermark would have repeated the whole listing after each failure, and kept the limit of an hour. A sort by `_seq_no` would give each id's
states in strict order, but needs the feed's deletes cut at exactly each search's watermark.

**Cost.** Changes arrive between the documents. A consumer can get an `update` of an id that it lacks, or one that its listed document already has. No listing of over an hour was run.

**Tests.** `ChangeFeedIT.continuesAListingAfterAFailureAndACutover`, which on the old code fails already for the lack of `--exec`; `changes_from_start_restart_misses_deletes`; `feed_campaign`.
