# 120. A log node that dies while it joins blocks every later membership change

**Found by** an independent model tester of the operator's procedures.

**How it showed.** An added log node was killed while it copied the log. Its removal never ended, and an emptied
follower never rejoined.

**Cause.** Ratis checks the timeout of a joining member only after a successful append to it, or while the log is idle.
The relays' barriers keep the log busy.

**Fix.** The leader triggers that check every 50 ms while a member joins.

**Tests.** `LogMembershipTest.admitsAnotherMemberAfterAJoiningOneHasDied` and
`operator_dead_joining_log_node_blocks_membership.py`.

**Cost.** A joining member that is silent for about 6 s is admitted by a second attempt; it keeps what it has copied.
One that answers but never catches up still delays other changes until it is stopped.
