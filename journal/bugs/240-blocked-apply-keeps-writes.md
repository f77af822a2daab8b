# 240. A former leader whose apply was blocked kept writes until they failed

**Found by** an independent model tester of the core.

**How it showed.** The writes of the leader's table files hung. Another node led 5 s later, but no write was saved for 30 s, and 150 of 246 got 503.

**Cause.** The blocked apply held the monitor under which the state machine learns that its term has ended. So the sequencer neither failed its pending writes nor declined new ones.

**Fix.** The sequencer's loop also asks the log every 250 ms whether its term has ended, which takes no lock.

**Tests.** `HomeRoleTest.releasesTheWritesOfALeaderWhoseApplyIsBlocked`; the script `logdelay_blocked_apply_keeps_writes`, in which no write failed, and none was saved for 3.1 s (one run).

**Cost.** None.

**Not chosen.** A callback without the monitor could overtake the start of the same term, or arrive during the next one.
