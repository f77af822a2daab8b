# 255. A leader handed over to a follower whose store hangs

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** With five log nodes, restarts of the leader stopped writes for 6.7 and then 10.8 s when that follower took over.

**Cause.** Its blocked apply could not start the term, so the rule of bug 224 had nothing to hand over. Only the stall detector ended the term, with a timeout that doubles.

**Fix.** Such a node abandons the term at once, if the others form a majority.

**Tests.** `ReplicatedLogTest.abandonsAtOnceATermThatItsStalledStateCannotStart`. The script `logdelay_hung_follower_becomes_leader` was stopped after 16 of its 30 restarts,
whose longest outage was 3.1 s on an overloaded machine. Nobody has seen it fail with its present threshold.

**Cost.** The node can still be chosen, which costs one more election. For a stall of every store, see [271](271-stalled-stores-rotate-leadership.md).
