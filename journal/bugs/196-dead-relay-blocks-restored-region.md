# 196. One dead relay keeps a region from following a restore that lost nothing

**Found by** an independent model tester of the read point's fixes.

**How it showed.** A write to the restored home had not reached the region after 25 s. The advised drain of the dead relay got 400 until a fourth was added.

**Cause.** The fix of [bug 26](026-export-tombstones-and-late-load.md) let a relay pass a restore only with the status of all three, although two healthy relays know the read point.

**Fix.** It also passes once an exchange that began after it had learnt of the restore returns an earlier point.

**Tests.** `ServedHistoryTest.knowsARestoreToBeLosslessOnlyFromAnEarlierReadPoint`, and `readpoint_dead_relay_blocks_restored_region.py`.

**Cost.** None known. A region without a read point still waits; its relays log the cause, and health names only the dead node.
