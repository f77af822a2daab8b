# 1553. A `write` key's update with a long array stalled the writes of every index

**Found by** an independent model tester of the fix of [1290](1290-limits-reveal-size-of-hidden-values.md), which caused it, on real processes.

**How it showed.** Four updates, each with 240,000 zeros under a key of 400 characters, delayed another index's writes by 16 and 30 s on a busy machine.

**Cause.** `RestrictedUpdateLimits` matched the path of every element against every pattern, on a thread of the sequencer.

**Fix.** It matches each path once. The check is deferred to a worker once its distinct paths have four characters per byte of the request, or 65,536, and for a body over 64 KiB. Without that last rule, the script saw 9.5 and 29.8 s on overloaded cores.

**Tests.** `ScriptedUpdateTest.defersTheMatchingOfManyLongPaths`, and the script `writes_restricted_update_stalls_writes`.
