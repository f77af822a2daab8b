# 300. A slow leader stays leader

**Found by** runs on separate machines with a limit on the leader's disk, and on one machine with a limit on its CPU.

**How it showed.** Lag reached 7.6 s, and 169,294 writes got 429, beside two healthy followers. `local slow LEADER --cpu 0.1` at 3,000 writes/s gave up to 5.1 s.

**Cause.** Every rule for a step-down asked whether progress had stopped. None compared the leader with its followers.

**Fix.** Each log node reports its disk, apply, CPU and network delays. `LeadershipPolicy` transfers the leadership to a follower that is much faster.
[A slow leader hands over](../slow-leader.md) has the options, wrong guesses and measurements.

**Tests.** `LeadershipPolicyTest`, and `NodeFailureIT.replacesASlowLeaderWithoutAFailedWrite`.

**Cost.** On each log node, one thread that wakes every 13 ms, and five status requests a second to every log node. On cores that many processes share, an occasional needless transfer.
