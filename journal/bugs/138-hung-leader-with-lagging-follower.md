# 138. A hung leader keeps leading while a follower catches up

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** The leader's disk hung, and one of the two healthy followers was behind. They elected nobody.

**Cause.** The detector of bug 64 needed a majority of followers that answer Raft's heartbeats and are ahead of the
leader's disk. The sender to the lagging follower hung in a read, and sent no heartbeat.

**Fix.** The transport's heartbeats now decide whether the others form a majority, and one follower that is ahead starts
the longer timeout.

**Tests.** `LeaderStallDetectorTest.reportsAHungDiskLaterIfANeededFollowerLags` and
`logdelay_hung_leader_with_lagging_follower.py`.

**Cost.** A stalled leader also steps down if a responsive follower cannot take part in Raft.
