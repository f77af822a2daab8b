# 109. After a truncation, a follower acknowledges entries before their sync

**Found by** an independent model tester of the Raft log's syncs and reads.

**How it showed.** A former leader with slow syncs acknowledged a write after one sync instead of two. A power loss and
one empty disk lost it.

**Cause.** A truncation in Ratis 3.3.0 lowers the flush index, but not the index up to which its worker completes an
append at once.

**Fix.** `MemberGuard` acknowledges an entry only once the flush index covers it and the log still contains it
(`LogSync`).

**Tests.** `MemberGuardTest.awaitsTheSyncOfAnAppendThatRatisHasCompleted`. In
`raftsync_truncated_follower_skips_sync.py` the write now takes two syncs of 15 s (30.5 s), and survives.

**Cost.** One lookup in the log's index per request; polling each millisecond only after a truncation. Not measured.
