# 64. A leader whose disk hangs stops all writes

**Found by** two independent model testers, of clients' histories and of the home log.

**How it showed.** No write was saved for the 25 s for which the leader's file system was frozen.

**Cause.** Ratis commits nothing beyond the leader's own sync, and its heartbeats need no disk.

**Fix.** `LeaderStallDetector` runs on a thread that never uses the disk. If the other members form a majority, it ends
the term after four election timeouts in which they are ahead and the leader syncs nothing, or twelve without a
completed append. The leader then sends nothing, so the others elect one of themselves. A node whose supervisor hangs
also stops reporting itself as recovered.

**Tests.** `LeaderStallDetectorTest`, `ReplicatedLogTest.replacesALeaderThatSendsHeartbeatsButCompletesNoAppend` and
`history_leader_disk_hang_stops_writes.py`.

**Cost.** One sync of over 1.6 s on the leader alone now causes an election. The timeouts double at each repetition, so
that uniformly slow nodes do not elect for ever.

**Tried first.** With five election timeouts, writes stopped for 3.1 s (one run).
