# 179. A backfill never ends if its only follower has a stale store

**Found by** a model reader, as a lead, and shown on real processes by the model that fixed it.

**How it showed.** There were no writes. One follower restarted with its Raft port blocked, and the relays were cut from the other. A wiped
shard was still at 503 after 45 s, although the relays reached the leader.

**Cause.** Backfills went to the leader only if no follower seemed current. A follower's status describes its channel, which is synced, while its
store returns to its last flush until Raft replays the rest. It rightly refused every request, so no answer was wrong.

**Fix.** `BackfillSourceFilter` avoids a source whose requests have all failed for 5 s, for a minute, and then prefers followers among the rest.

**Tests.** `BackfillSourceTest`, and `readpoint_backfill_from_stale_follower.py`.

**Cost.** The leader serves backfills while every follower fails.

**Rejected.** Changing at the first failure: a follower's store that is half a second late would move a rebuild to a leader that is already overloaded.
