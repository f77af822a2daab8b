# 111. A follower that restarts with slow syncs never catches up

**Found by** an independent model tester of the Raft log's syncs and reads.

**How it showed.** With syncs of 600 ms, a restarted follower received two entries a second. With the other follower
down, no write was saved.

**Cause.** `AppendWindow` sent another probe after 500 ms, and ended probing only at the reply to the newest one.

**Fix.** The acceptance of any request that was sent after the last rejection ends probing.

**Tests.** `AppendWindowTest` and `raftsync_slow_sync_stays_probing.py`.

**Cost.** None known.
