# 67. The leader fails while a follower catches up

**Partly fixed:** saved writes stay visible, but new ones still wait.

**Found by** the fault campaign; an independent model tester of clients' histories wrote its script.

**How it showed.** A follower lacked 500 MB when the leader was killed. No write was saved, and the last saved ones
stayed invisible, for 6 to 12 s.

**Cause.** A new leader commits nothing, not even a tick, until a majority holds its whole log. Of the two remaining
nodes, one must first copy its backlog.

**Fix.** While the followers that answer are a majority and the current ones are not (`FollowerLagTracker`), the leader acknowledges a write only after a tick has followed
it, and one more entry has committed. That entry tells the current follower that the tick is committed, so it feeds the regions without a leader.

This had been rejected twice, because waiting for the tick slows every write, and because the follower might not know of the tick's commit. The first objection goes
once the wait applies only during a catch-up, and the second with the further entry.

**Tests.** `DelayedFailoverTest`, `FollowerLagTrackerTest`, and `homelog_leader_fails_during_catch_up.py --lag-only`: a saved write was invisible for 8.2 s before, and for 0.1 s after.

**Cost.** Up to a tick interval and one commit more for each write during a follower's catch-up, so a client that sends one write at a time saves about ten a second then. Not measured.

**What remains.** New writes waited for 8.7 s in that run, so the script without its option still fails. With three log nodes, no fix is possible within Raft:

- A new write must reach both remaining disks, and Raft appends it to the lagging one only after its backlog. Confirming it sooner would leave it on one disk.
- Bounding the backlog would stop all writes whenever one follower is paused.
- A faster copy shortens the gap without bounding it.

With five log nodes, the three that are current form a majority without the lagging one. If the lagging follower has not yet answered the leader when that fails, two of three
nodes are down at once, and the last 100 ms of writes wait for the majority too. Covering that would slow every write for as long as a node is dead.

**A proposed witness,** examined and not built. A second reader proposed five log nodes, or a log-only witness that takes new entries while the follower catches up. Five nodes are an operator's choice, and change no default.
As a fourth voter, a witness does not help: a majority is then three, and the dead leader and the lagging follower leave two. As a fifth, with a fourth, it is five log nodes again.
On three machines the witness can only be the lagging follower itself, which would have to acknowledge entries after a gap. That is safe in a protocol whose new leader collects each entry from a majority, such as Multi-Paxos.
In Raft a voter compares only the ends of the logs. If the current follower then failed and the old leader returned, neither remaining node could lead: one lacks the new entries, and the other the gap.
So a fix is possible in principle, but it needs another election and log format than those of Ratis.

**Second reading,** by an independent model. The argument holds for Raft with three voters: a change of members needs the same majority, and throttling cannot bound the backlog of a follower that has just returned. It is a trade-off and no impossibility, since another protocol could acknowledge after a gap.
