# 136. On slow disks, a handover leaves no leader

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** With syncs of 0.6 s on all nodes, a stall of 3.5 s on the leader stopped writes for 33 s. Before the
fix of bug 64, it cost 3.4 s, since no election began.

**Cause.** The candidate syncs its term, and then each voter does. Both take longer than the election timeout, so every
election split the vote or timed out.

**Fix.** `ElectionBackoff` doubles and spreads the timeout after each vote that ended more than half a timeout after its
pre-vote, up to eight times, until a leader is known.

**Tests.** `ReplicatedLogTest.electsALeaderAlthoughEachVoteTakesLongerThanTheElectionTimeout` and
`logdelay_handover_on_slow_disks.py`.

**Cost.** Writes now stop for 10.7 s in that script, and none fails (one run). That is still three times as long as
without a handover. With the leader killed, they stop for 9.9 s.
The fix writes two private fields of Ratis. A vote still fails after gRPC's 3 s.

**Tried in vain.** Measuring only the vote request left 26 s without writes. The likely reason: both followers sync the
same term at once, and then refuse each other quickly.
