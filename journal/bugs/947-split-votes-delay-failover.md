# 947. The loss of home could take over 3 s

**Found by** an independent model tester of the log and its membership, on real processes.

**How it showed.** In 2+2+1 with the single log node at home, at least 5 of 17 losses of home took several terms, of about 0.9 s each. Two exceeded 3 s, at a CPU use of 86 and 91%.

**Cause.** Two pairs survive. Their slots overlap, because each region has its own election timeout. Ratis lets a candidate grant a pre-vote and continue its own, so two simultaneous candidates both passed, and each pair voted for its own.

**Fix.** A member that grants a pre-vote to a candidate with a longer log, or else a lower id, discards the replies to its own pre-vote for one election timeout (`PreVoteTracker`). A pre-vote takes a round trip, and the other's request half of one,
so one of the two learns of the other in time, unless a message is delayed. A member yields for at most three election timeouts without a vote request, since the other may never win ([942](942-cut-link-and-dead-node-elect-no-leader.md)).
Wider slots were rejected: they delay every failover, and Ratis's own timer ignores them.

**A failed attempt.** At first a member yielded only once, until it granted a vote. 13 of 14 losses then took one term, and one took nine, and 7.2 s. By reading, a failed pre-vote had used up the yield,
the two candidates granted no vote to reset it, and their slots kept them in step.

**Tests.** `MemberGuardTest`; `homelog_split_votes_delay_failover`, which fails only in some runs.

**Result.** In one run of the script on four saturated cores, 13 of 14 losses took one term and 1.1 to 1.7 s. One still split the vote, and took two terms and 2.8 s.
Ratis's log of another loss shows how both can pass: the preferred candidate started 1 ms before the other's request arrived, and its own request took 76 ms instead of 40. Two splits in a row could still exceed 3 s.

**Cost.** An election takes up to three more timeouts if the preferred candidate cannot win.
