# 937. The first search after a synonym edit compiles on the transport's thread, and the node counts as down

**Found by** an independent model tester, on real processes.

**How it showed.** The first search after a synonym edit compiles on the transport's thread, and the node counts as down.

**Cause,** by reading. `SearchOperation` calls `Schema.of` on the transport's control thread.

**Open.** No fix has been tried yet.

**Test.** `stress_synonym_change_blocks_transport`, which is expected to fail.
