# 191. A follower behind a very slow Raft link never caught up

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** At 40 kB/s, a follower had not recovered 150 s after it began to copy three entries of 400 kB.

**Cause.** The fix of bug 66 resets a connection after 5 s without a reply, and one such entry takes 10 s.

**Fix.** `ReplyTimeout` doubles that time at a reset if the follower has answered anything, heartbeats included, since the previous reset. It returns to 5 s once the follower has
what was committed at the last reset, or if new connections get no answer. The follower recovered after 96 s, and writes resumed 0.7 s after bug 66's cut (one run each).

**Tests.** `ReplyTimeoutTest` covers the rule. Only the script `partition_slow_raft_link` covers its use.

**Cost.** The first three resets are still wasted. A connection that stalls during such a catch-up is replaced later, after at most 320 s.

**Tried in vain.** Doubling the timeout only while the follower answers heartbeats. By reading, an appender that waits for the link sends none.
