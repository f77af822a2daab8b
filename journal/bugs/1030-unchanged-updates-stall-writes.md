# 1030. A bulk of `noop` updates of a large document stopped all writes

**Found by** a variant of the script of [936](936-script-statements-stall-writes.md), while testing that fix on real processes.

**How it showed.** 300 updates that changed nothing, in a bulk of 15 KB, went to a document of 0.96 MB with a dotted key beside an array of 120,000 objects. Writes to another index took 10 s, and got 503.

**Cause.** The sequencer shortens a request's turn once a record shows that its document is large. A `noop` or a failure has no record, so whole slices of them ran while every later slice waited.

**Fix.** The turn also follows from the bytes that an update has merged, whatever its result. That alone left the stall at 10 s: the first slices start together, before any size is known, and each built a tree of 240,000 members for the dotted key.
So a merge whose tree exceeds 16,384 members is deferred, as a long script is. Other writes then took at most 0.6 s, in one run with and one without the dotted key.

**Cost.** A bulk of `noop` updates of documents from 4 KB gets shorter slices, like one that changes them. Not measured.

**Tests.** `ExpensiveWriteTest.savesOtherWritesBetweenExpensiveUpdatesWithSmallRecords` and `defersAMergeOfDottedKeysAmongManyMembers`.
