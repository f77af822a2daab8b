# 175. After a short cut, a shard that replays far behind the point stops every other index

**Found by** an independent model tester of histories.

**How it showed.** An only copy was replaying a missed load, while another index was current. After a cut of 7 s, that index stood still, with 70 s of lag.

**Cause.** The fix of [bug 73](073-read-point-passes-a-restarting-shard.md) makes a catch-up wait for a shard that is far behind, because it may just have reopened its commit.
The wait kept the lag above 5 s, and so the catch-up going. The fix of [bug 152](152-passed-shard-stalls-other-indexes.md) covered only a shard that backfills.

**Fix.** A relay remembers the newest tick that each shard has held. If it has seen the point move over 40 ticks past that, a catch-up treats the shard as a fresh region does.

**Tests.** `ReadAvailabilityTest.doesNotWaitAfterAShortCutForAShardThatReplaysFarBehindThePoint`, `point_advance AWAIT_PASSED`, and `readpoint_replaying_shard_stalls_other_indexes.py`.

**Cost.** None known. If every relay restarts, none has seen the point move, and the region waits for the replay, as it does for any shard after such a restart.

**Rejected.** Passing every shard that is far behind: a replica that restarts is so too, until it has replayed from its commit.
