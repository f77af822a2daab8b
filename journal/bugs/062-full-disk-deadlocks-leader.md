# 62. A briefly full disk deadlocks the leader

**Found by** an independent model tester of the home log.

**How it showed.** The leader's process exited 60 s after a failed write, because its Raft server did not close. Once,
its pending writes hung for 30 s.

**Cause.** After a failed append, Ratis closes its log. It joins the cache eviction thread under the lock for which that
thread waits. We had stopped that thread only before our own close. The node also ended its term only after the close.

**Fix.** `RatisShutdown` takes the thread from Ratis at the start, so nothing joins it. The term ends before the close.
The close also waits for the log's worker, for which Ratis waits only 3 s, and which could otherwise change the files of
the next server.

**Tests.** `RatisShutdownTest.letsTheLogCloseWhileItsEvictionThreadWaitsForTheLock` forces the race.
`logfaults_full_disk_deadlocks_leader.py` only makes it likely.

**Cost.** None known.
