# 236. A leader whose sequencer thread was blocked kept leading

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** A debugger suspended the thread `home-sequencer`, and no write was saved for the 10 s observed. That thread logs, so a blocked standard error could do the same.
With `log`, `relay`, `read-point` or `index` suspended instead, writes and reads through another gateway went on (one run each).

**Cause.** Heartbeats, Raft and its barriers have other threads.

**Fix.** The watchdog of bug 177 also watches that loop. The node then counts as paused, so gateways send their pending writes again. Only ending the term would leave
those waiting, because the blocked loop is what answers them.

**Tests.** `HomeRoleTest.replacesALeaderWhoseSequencerIsBlocked`; the script `partition_blocked_transport_thread --thread=home-sequencer`.

**Cost.** The node's other roles are out of service meanwhile. The timeout is 5 s, not the transport's 1 s, to leave room for waits on locks.
